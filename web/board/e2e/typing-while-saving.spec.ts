/** No key is lost to a save, whatever its outcome. */

import { expect } from "@playwright/test";
import { expectAccessible } from "./axe.ts";
import { createBoard, createQuay, edit, expectCall, hour, read } from "./cluster.ts";
import { type Open, test } from "./planner.ts";
import { SocketProxy } from "./socket-proxy.ts";

/** Ada's edits do not reach the servers until `release` is called. */
async function delayed(open: Open, ...boards: string[]) {
  const proxy = new SocketProxy();
  const ada = await open("ada", boards, { prepare: proxy.prepare });
  return { ada, proxy, keyboard: ada.page.keyboard, release: proxy.delayEdits() };
}

test("Enter during a save also saves what was typed since", async ({ open }) => {
  const board = await createQuay("enter-twice");
  const { ada, keyboard, release } = await delayed(open, board);
  await ada.select("Aurora");
  await ada.form.getByLabel("Vessel").fill("Skua");

  await keyboard.type("\n II\n");
  release();

  await expectCall(board, "a", { vessel: "Skua II" });
});

for (const outcome of ["confirmed", "rejected"]) {
  test(`every field of a call takes typing during a save that is ${outcome}`, async ({ open }) => {
    const board = await createQuay(`busy-${outcome}`);
    await edit(board, [{ op: "amend", id: "a", set: { fields: { IMO: "1" } } }]);
    const { ada, keyboard, release } = await delayed(open, board);
    await ada.select("Aurora");
    await ada.form.getByLabel("Vessel").fill("Skua");

    await keyboard.type("\n II");
    await expect(ada.form.getByLabel("Vessel")).toHaveValue("Skua II");
    await ada.form.getByRole("combobox").selectOption("B3");
    await ada.form.getByLabel("QC6").check();
    await ada.form.getByLabel("Departure").fill("2099-01-01T08:00");
    await ada.form.getByLabel("IMO", { exact: true }).fill("2");
    await ada.form.getByLabel("Note").click();
    await keyboard.type("Needs a");
    if (outcome === "rejected")
      await edit(board, [{ op: "amend", id: "a", set: { start: hour(5) } }], "ben");
    release();
    await ada.expectCaughtUp(board, 3);
    await keyboard.type(" pilot");
    await expect(ada.form).toContainText("That is in 2099.");
    await ada.button("Save").click();

    await expectCall(board, "a", {
      vessel: "Skua II",
      berth: "B3",
      cranes: ["QC5", "QC6"],
      end: Date.parse("2099-01-01T08:00+01:00") / 1000,
      fields: { IMO: "2" },
      note: "Needs a pilot",
    });
  });

  test(`the quay's form takes typing during a save that is ${outcome}`, async ({ open }) => {
    const board = await createQuay(`busy-quay-${outcome}`);
    const { ada, keyboard, release } = await delayed(open, board);
    await ada.button("Berths and cranes").click();
    const berth = ada.page.getByRole("dialog").getByLabel("Berth 1");
    await berth.fill("Deep");

    await keyboard.type("\n wat");
    if (outcome === "rejected")
      await edit(board, [{ op: "amend", id: "a", set: { note: "Late" } }], "ben");
    release();
    await ada.expectCaughtUp(board, 2);
    await keyboard.type("er");
    await expect(berth).toHaveValue("Deep water");
    await ada.button("Save").click();

    await expectCall(board, "a", { berth: "Deep water" });
    await expect(ada.page.getByRole("dialog")).toHaveCount(0);
  });
}

test("what is typed while a call is booked is listed as unsaved, and amends it", async ({
  open,
}) => {
  const board = await createBoard("busy-booking", []);
  const { ada, keyboard, release } = await delayed(open, board);
  await ada.button("Book a call").click();
  await ada.form.getByLabel("Vessel").fill("Skua");

  await keyboard.type("\n II");
  await keyboard.press("Escape");
  await ada.button("Unsaved: Skua II").click();
  release();
  await ada.button("Save").click();

  await ada.expectCaughtUp(board, 2);
  expect(Object.values((await read(board)).state.calls)).toMatchObject([{ vessel: "Skua II" }]);
});

test("what is typed during a save goes with a ship that is moved meanwhile", async ({ open }) => {
  const [east, west] = [await createQuay("busy-east"), await createBoard("busy-west", [])];
  const { ada, keyboard, release } = await delayed(open, east, west);
  await ada.select("Aurora");
  await ada.form.getByLabel("Vessel").fill("Skua");
  await keyboard.press("Enter");
  await ada.form.getByLabel("Note").fill("Two tugs");

  await ada.pane().getByRole("application").press("m");
  release();
  await ada.expectCaughtUp(west, 1, 1);
  await ada.button("Save").click();

  await expectCall(west, "a", { vessel: "Skua", note: "Two tugs" });
  await expect(ada.page.getByText("Unsaved")).toHaveCount(0);
});

test("the name of a new field outlasts a save and a closed form", async ({ open }) => {
  const board = await createQuay("new-field");
  const ada = await open("ada", [board]);
  const name = ada.form.getByLabel("Name of a new field");
  await ada.select("Aurora");
  await ada.form.getByLabel("Note").fill("Two tugs");
  await name.fill("Agent");
  await name.press("Enter");
  await name.fill("IMO");

  await ada.button("Save").click();
  await ada.expectCaughtUp(board, 2);
  await ada.button("Close").click();
  await ada.button("Unsaved: Aurora").click();

  await expect(name).toHaveValue("IMO");
  await expect(ada.form).toContainText("has a value: Agent, IMO.");
  await expectAccessible(ada.page, "unfinished fields");
  await name.press("Enter");
  await ada.page.keyboard.type("9321483");
  await ada.form.getByLabel("Agent").fill("Ben");
  await ada.button("Save").click();
  await expectCall(board, "a", { fields: { Agent: "Ben", IMO: "9321483" } });
});

test("a berth's new name that is rejected after a reload comes back", async ({ open }) => {
  const board = await createQuay("late-rename");
  const { ada, proxy } = await delayed(open, board);
  const berth = ada.page.getByRole("dialog").getByLabel("Berth 3");
  await ada.button("Berths and cranes").click();
  await berth.fill("Shallow");
  await ada.button("Save").click();

  const call = { id: "t", berth: "B3", start: hour(4), end: hour(6) };
  await ada.reloadWith(1, proxy, () => edit(board, [{ op: "book", call }], "ben"));

  await ada.button("Unsaved: the quay").click();
  await expect(berth).toHaveValue("Shallow");
  await ada.button("Save").click();
  await expectCall(board, "t", { berth: "Shallow" });
});

test("a vessel's new name that is rejected after a reload comes back", async ({ open }) => {
  const board = await createQuay("late-vessel");
  const { ada, proxy } = await delayed(open, board);
  await ada.select("Aurora");
  await ada.form.getByLabel("Vessel").fill("Skua");
  await ada.button("Save").click();

  await ada.reloadWith(1, proxy, () =>
    edit(board, [{ op: "amend", id: "a", set: { note: "Late" } }], "ben"),
  );

  await ada.button("Unsaved: Skua").click();
  await ada.button("Save").click();
  await expectCall(board, "a", { vessel: "Skua", note: "Late" });
});
