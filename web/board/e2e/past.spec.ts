/** The past of a plan, and the changes that are made from a diff. */

import { readFile } from "node:fs/promises";
import { expect } from "@playwright/test";
import { createBoard, createQuay, edit, expectCall, hour, moveCall, read } from "./cluster.ts";
import { type Planner, test } from "./planner.ts";

const TOOLS = "Past plans, import, export and copies";

const dialogOf = ({ page }: Planner) => page.getByRole("dialog");
const shipIn = (user: Planner, name: string) => dialogOf(user).getByRole("option", { name });
const changesOf = (user: Planner) => dialogOf(user).getByLabel("Changes").getByRole("listitem");
const callsOn = async (board: string) => Object.keys((await read(board)).state.calls).sort();

test("a past plan is shown, and is put back only as it was previewed", async ({ open }) => {
  const board = await createQuay("put-back");
  await edit(board, [{ op: "amend", id: "a", set: { berth: "B3" } }], "ben");
  await edit(board, [{ op: "cancel", id: "p" }], "ben");
  const ada = await open("ada", [board]);

  await ada.button("See the plan after edit 1").click();
  await expect(shipIn(ada, "Aurora, berth B1")).toBeVisible();
  await expect(shipIn(ada, "Petrel")).toBeVisible();
  await ada.button("Put back…").click();
  await expect(changesOf(ada)).toContainText([/Move Aurora.*B3.*B1/, /Book Petrel/]);
  await edit(board, [{ op: "amend", id: "a", set: { note: "Meanwhile" } }], "ben");
  await ada.button("Put back").click();
  await expect(dialogOf(ada).getByRole("alert")).toContainText("Not saved");
  await ada.button("Compare again").click();
  await ada.button("Put back").click();

  await expect(dialogOf(ada)).toBeHidden();
  await expectCall(board, "a", { berth: "B1", note: "" });
  await expect(ada.ship("Petrel")).toBeVisible();
});

test("a past plan steps from edit to edit, and says what each did", async ({ open }) => {
  const board = await createQuay("stepping");
  await edit(board, [{ op: "amend", id: "a", set: { berth: "B3" } }], "ben");
  await edit(board, [{ op: "cancel", id: "p" }], "ben");
  const ada = await open("ada", [board]);

  await ada.button("See the plan after edit 2").click();
  await expect(dialogOf(ada)).toContainText(/After edit 2, .*: Ben moved Aurora/);
  await ada.button("Before this edit").click();
  await expect(shipIn(ada, "Aurora, berth B1")).toBeVisible();
  await ada.button("After the next edit").click();
  await expect(shipIn(ada, "Aurora, berth B3")).toBeVisible();
  await ada.button("After the next edit").click();

  await expect(dialogOf(ada)).toContainText("Ben cancelled Petrel");
  await expect(ada.button("After the next edit")).toBeDisabled();
});

test("a call says who changed it, and has a history of its own", async ({ open }) => {
  const board = await createQuay("one-ship");
  await edit(board, [{ op: "amend", id: "a", set: { note: "Late" } }], "ben");
  for (let i = 0; i < 210; i++)
    await edit(board, [{ op: "amend", id: "p", set: { note: `${i}` } }]);
  const ada = await open("ada", [board]);
  const rows = ada.history.getByRole("listitem");

  await ada.button("Show earlier edits").click();
  await expect(rows).toHaveCount(200);
  await ada.button("Show earlier edits").click();
  await expect(rows).toHaveCount(12);
  await expect(rows.last()).toContainText(/booked 2 calls.*\d\d:\d\d/);

  await ada.select("Aurora");
  await expect(ada.form.getByTestId("last-change")).toHaveText(/by Ben, .*\d\d:\d\d/);
  await ada.button("Edits of this call").click();
  await expect(rows).toHaveCount(2);
  await edit(board, [{ op: "cancel", id: "a" }], "ben");
  await expect(rows).toContainText([/cancelled Aurora/, /Late/, /booked/]);
});

test("a colleague's move is undone on both boards, and half of it only by force", async ({
  open,
}) => {
  const [east, west] = [await createQuay("undo-east"), await createBoard("undo-west", [])];
  await moveCall(east, "a", west, { id: "a", berth: "B1", start: hour(4), end: hour(16) });
  const ada = await open("ada", [east]);

  await ada.button("See the plan after edit 1").click();
  await ada.button("Put back…").click();
  await expect(dialogOf(ada).getByLabel("Warnings")).toContainText(/Aurora.* to undo-west/);
  await expect(ada.button("Put back anyway")).toBeVisible();
  await ada.page.keyboard.press("Escape");
  await ada.button("See the plan after edit 2").click();
  await ada.button("Undo this edit…").click();
  await expect(dialogOf(ada)).toContainText("also changes Undo West");
  await ada.button("Undo the edit").click();

  await expectCall(east, "a", { vessel: "Aurora" });
  expect(await callsOn(west)).toEqual([]);
});

test("an undo or an import that would double a moved ship says so first", async ({ open }) => {
  const [east, west] = [await createQuay("twice-east"), await createBoard("twice-west", [])];
  const call = { id: "a", vessel: "Aurora", berth: "B1", start: hour(4), end: hour(16) };
  await edit(east, [{ op: "cancel", id: "a" }], "ben");
  await edit(east, [{ op: "book", call }], "ben");
  const ada = await open("ada", [east]);
  await ada.button(TOOLS).click();
  const download = ada.page.waitForEvent("download");
  await ada.button("Export").click();
  const file = await (await download).path();
  await moveCall(east, "a", west, call);
  const warnings = dialogOf(ada).getByLabel("Warnings");

  await dialogOf(ada).getByLabel("Import a CSV file").setInputFiles(file);
  await expect(warnings).toContainText(/Aurora.* to twice-west.*two boards/);
  await expect(ada.button("Import anyway")).toBeVisible();
  await ada.page.keyboard.press("Escape");
  await ada.button("See the plan after edit 2").click();
  await ada.button("Undo this edit…").click();

  await expect(warnings).toContainText(/Aurora.* to twice-west.*two boards/);
  await expect(ada.button("Undo the edit anyway")).toBeVisible();
  expect(await callsOn(east)).toEqual(["p"]);
});

test("two edits of a call are undone in turn, and a long note is shown whole", async ({ open }) => {
  const board = await createQuay("in-turn");
  const note = `${"Pilot at the outer buoy. ".repeat(5)}Two tugs.`;
  await edit(board, [{ op: "amend", id: "a", set: { berth: "B3" } }], "ben");
  await edit(board, [{ op: "amend", id: "a", set: { note } }], "ben");
  const ada = await open("ada", [board]);

  for (const [seq, shown] of [
    [3, note],
    [2, "B3"],
  ] as const) {
    await ada.button(`See the plan after edit ${seq}`).click();
    await ada.button("Undo this edit…").click();
    await expect(changesOf(ada)).toContainText([shown]);
    await edit(board, [{ op: "amend", id: "p", set: { note: `Meanwhile ${seq}` } }], "ben");
    await ada.button("Undo the edit").click();
    await expect(dialogOf(ada)).toBeHidden();
  }

  await expectCall(board, "a", { berth: "B1", note: "" });
});

test("an exported table comes back with its changes, or with its mistake's row", async ({
  open,
}) => {
  const board = await createQuay("table");
  const ada = await open("ada", [board]);
  const upload = (csv: string) =>
    dialogOf(ada)
      .getByLabel("Import a CSV file")
      .setInputFiles({ name: "week.csv", mimeType: "text/csv", buffer: Buffer.from(csv) });

  await ada.button(TOOLS).click();
  const download = ada.page.waitForEvent("download");
  await ada.button("Export").click();
  const csv = await readFile(await (await download).path(), "utf8");
  await upload(csv.replace("B2", "B9"));
  await expect(dialogOf(ada).getByRole("alert")).toContainText("row 3: the board has no berth");
  await ada.button("Back").click();
  await upload(csv.replace(/^p,.*/m, ""));
  await expect(dialogOf(ada)).toContainText("1 call would be cancelled.");
  await ada.button("Back").click();
  await upload(csv.replace("B2", "B3"));
  await expect(shipIn(ada, "Petrel, berth B3")).toBeVisible();
  await expect(changesOf(ada)).toHaveCount(1);
  await ada.button("Import").click();

  await expectCall(board, "p", { berth: "B3" });
  await expectCall(board, "a", { version: 1 });
});

test("a trial copy is applied around what a colleague has done meanwhile", async ({ open }) => {
  const board = await createQuay("what-if");
  const admin = await open("admin", [board]);

  await admin.button(TOOLS).click();
  await admin.button("Copy…").click();
  await admin.button("Copy").click();
  await expect(admin.button("What If Trial")).toBeVisible();
  await edit(`${board}-trial`, [{ op: "cancel", id: "a" }]);
  await edit(board, [{ op: "amend", id: "p", set: { note: "Kept" } }], "ben");
  await admin.button(TOOLS).click();
  await admin.button("Apply…").click();
  await expect(changesOf(admin)).toHaveText([/Cancel Aurora/]);
  await admin.button("Apply").click();

  await expect.poll(() => callsOn(board)).toEqual(["p"]);
  await expectCall(board, "p", { note: "Kept" });
  await expect.poll(() => read(`${board}-trial`)).toMatchObject({ labels: { appliedUpTo: "2" } });
});
