/** What a planner has typed is never dropped, and never overwrites what they have not seen. */

import { expect } from "@playwright/test";
import { expectAccessible } from "./axe.ts";
import { createBoard, createQuay, edit, expectCall, hour, read } from "./cluster.ts";
import { type Planner, test } from "./planner.ts";
import { SocketProxy } from "./socket-proxy.ts";

const button = ({ page }: Planner, name: string) => page.getByRole("button", { name, exact: true });

async function rename(planner: Planner, names: Record<string, string>): Promise<void> {
  await button(planner, "Berths and cranes").click();
  const dialog = planner.page.getByRole("dialog");
  for (const [row, name] of Object.entries(names)) await dialog.getByLabel(row).fill(name);
  await dialog.getByRole("button", { name: "Save" }).click();
  await expect(dialog).toHaveCount(0);
}

test("an open panel asks about a colleague's new names, and saves the answers", async ({
  open,
}) => {
  const board = await createQuay("renamed");
  const [ada, ben] = [await open("ada", [board]), await open("ben", [board])];
  await ada.select("Aurora");
  await ada.form.getByLabel("QC1").uncheck();
  await ada.form.getByLabel("QC2").check();
  await ada.form.getByLabel("QC5").check();

  await rename(ben, { "Berth 1": "Deep", "Crane 1": "Big", "Crane 5": "QC6", "Crane 6": "QC5" });

  await expect(ada.form.getByRole("combobox")).toHaveValue("Deep");
  await button(ada, "Keep mine").click();
  await expect(button(ada, "Save")).toBeDisabled();
  await ada.form.getByLabel("Question about QC5").getByText("Use QC6").click();
  await button(ada, "Save").click();
  await expectCall(board, "a", { berth: "Deep", cranes: ["QC2", "QC6"] });

  await ada.page.mouse.dblclick((await ada.hull("Petrel")).middle.x + 300, await ada.lane("B3"));
  await ada.form.getByLabel("Vessel").fill("Skua");
  await rename(ben, { "Berth 3": "Shallow", "Crane 5": "Huge" });
  await button(ada, "Use Shallow").click();
  await expect(button(ada, "Book")).toBeDisabled();
  await button(ada, "Use Huge").click();
  await expect(ada.form.getByRole("combobox")).toHaveValue("Shallow");
  await button(ada, "Book").click();
  await ada.expectCaughtUp(board, 5);
  expect(Object.values((await read(board)).state.calls)).toContainEqual(
    expect.objectContaining({ vessel: "Skua", berth: "Shallow", cranes: ["Huge", "QC5"] }),
  );
});

test("a booking that a swap of names overtakes is rejected, and then asks for its berth", async ({
  open,
}) => {
  const board = await createBoard("overtaken", []);
  const proxy = new SocketProxy();
  const ada = await open("ada", [board], { prepare: proxy.prepare });
  const ben = await open("ben", [board]);
  await ada.page.mouse.dblclick(600, await ada.lane("B3"));
  await ada.form.getByLabel("Vessel").fill("Skua");
  const release = proxy.delayEdits();
  await button(ada, "Book").click();

  await rename(ben, { "Berth 2": "B3", "Berth 3": "B2" });
  release();

  await expect(ada.alert).toContainText("The berths have been changed meanwhile");
  await ada.expectCaughtUp(board, 1);
  await expect(ada.form).toContainText("B3 may now be the name of another berth");
  await expect(button(ada, "Book")).toBeDisabled();
  await button(ada, "Use B2").click();
  await button(ada, "Book").click();
  await expect(ada.ship("Skua")).toHaveAccessibleName(/berth B2/);
  await expect(ben.history).toContainText("Ada booked Skua");
});

test("a colleague's note is shown before it can be replaced", async ({ open }) => {
  const board = await createQuay("two-notes");
  const proxy = new SocketProxy();
  const ada = await open("ada", [board], { prepare: proxy.prepare });
  const [note, clash] = [
    ada.form.getByRole("textbox", { name: "Note" }),
    ada.form.getByLabel("Changed note"),
  ];
  await ada.select("Aurora");
  await note.fill("Needs a pilot");

  const release = proxy.delayEdits();
  await button(ada, "Save").dblclick();
  await edit(board, [{ op: "amend", id: "a", set: { note: "Two tugs" } }], "ben");
  release();

  await expect(clash).toContainText("Two tugs");
  await expect(note).toHaveValue("Needs a pilot");
  await expectAccessible(ada.page, "a clash");
  await button(ada, "Save").dblclick({ force: true });
  await ada.form.getByLabel("Vessel").press("Enter");
  await ada.expectCaughtUp(board, 2);

  await button(ada, "Keep mine").click();
  await button(ada, "Save").click();
  await expectCall(board, "a", { note: "Needs a pilot" });

  await note.fill("Needs two pilots");
  await edit(board, [{ op: "amend", id: "a", set: { note: "Delayed" } }], "ben");
  await expect(button(ada, "Save")).toBeDisabled();
  await button(ada, "Use this").click();
  await expect(note).toHaveValue("Delayed");
  await ada.expectCaughtUp(board, 4);
});

test("typing outlasts the history, another ship, the fleet page and a drag", async ({ open }) => {
  const board = await createQuay("kept-typing");
  const admin = await open("admin", [board]);
  const { page, form } = admin;
  await admin.select("Aurora");
  await form.getByLabel("Note").fill("Two tugs");

  for (const leave of [
    () => button(admin, "History").click(),
    () => admin.select("Petrel"),
    () => form.getByLabel("Note").press("Escape"),
    async () => {
      await button(admin, "Close").click();
      await page.getByRole("link", { name: "Fleet" }).click();
      await page.getByRole("link", { name: "Berth plan" }).click();
    },
    () => page.evaluate(() => location.assign("#board=rotterdam-north")),
  ]) {
    await leave();
    await button(admin, "Unsaved: Aurora").click();
    await expect(form.getByLabel("Note")).toHaveValue("Two tugs");
  }

  const asked = page.waitForEvent("dialog");
  await page.close({ runBeforeUnload: true });
  await (await asked).dismiss();

  await admin.shift("Aurora", 2);
  await button(admin, "Save").click();
  await expectCall(board, "a", { note: "Two tugs", start: hour(6) });

  await form.getByLabel("Note").fill("Never mind");
  await button(admin, "Discard").click();
  await expect(form.getByLabel("Note")).toHaveValue("Two tugs");
  await button(admin, "History").click();
  await expect(page.getByText("Unsaved")).toHaveCount(0);
});

test("typing goes with its ship to the other board, and returns if the move is rejected", async ({
  open,
}) => {
  const east = await createQuay("typed-east");
  const west = await createBoard("typed-west", [
    { id: "t", vessel: "Tern", berth: "B1", start: hour(4), end: hour(16) },
  ]);
  const ada = await open("ada", [east, west]);
  await ada.select("Aurora");
  await ada.form.getByLabel("Note").fill("Two tugs");
  const [aurora, tern] = [await ada.hull("Aurora"), await ada.hull("Tern", 1)];

  await ada.carry(aurora.middle, tern.middle);
  await ada.drop();
  await expect(ada.alert).toContainText("Tern has it");
  await expect(ada.form).toContainText("Typed East");
  await expect(ada.form.getByLabel("Note")).toHaveValue("Two tugs");

  await expect.poll(() => ada.hull("Aurora")).toEqual(aurora);
  await ada.carry(aurora.middle, { ...tern.middle, y: await ada.lane("B2", 1) });
  await ada.drop();
  await expect(ada.form).toContainText("Typed West");
  await button(ada, "Save").click();
  await expectCall(west, "a", { berth: "B2", note: "Two tugs" });
});

test("the quay's form outlasts a click outside, and a clash over one name", async ({ open }) => {
  const board = await createQuay("kept-quay");
  const ada = await open("ada", [board]);
  const dialog = ada.page.getByRole("dialog");
  await button(ada, "Berths and cranes").click();
  await dialog.getByLabel("Berth 1").fill("Deep");
  await dialog.getByLabel("Crane 2").fill("Goliath");
  await button(ada, "Add a berth").click();

  await ada.page.mouse.click(20, 800);
  await expect(dialog).toHaveCount(0);
  await edit(board, [{ op: "equip", addBerths: ["B4"] }], "ben");
  await ada.expectCaughtUp(board, 2);
  await button(ada, "Unsaved: the quay").click();
  await button(ada, "Save").dblclick();

  await expect(dialog.getByRole("status")).toContainText("Two berths are called B4");
  await dialog.getByLabel("Berth 5").fill("B5");
  await button(ada, "Save").click();
  await ada.expectCaughtUp(board, 3);
  expect((await read(board)).state).toMatchObject({
    berths: ["Deep", "B2", "B3", "B4", "B5"],
    cranes: ["QC1", "Goliath", "QC3", "QC4", "QC5", "QC6"],
  });
  await expect(ada.page.getByText("Unsaved")).toHaveCount(0);
});
