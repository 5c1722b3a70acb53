/** A form saves what it shows, and a key that was meant for a field never acts on the chart. */

import { expect } from "@playwright/test";
import { createBoard, createQuay, disturb, edit, expectCall, read } from "./cluster.ts";
import { test } from "./planner.ts";
import { SocketProxy } from "./socket-proxy.ts";

test("a time that does not exist is refused, and no other is saved for it", async ({ open }) => {
  const at = (time: string) => Date.parse(`${time}+01:00`) / 1000;
  const stay = { start: at("2027-02-01T08:00"), end: at("2027-02-10T08:00") };
  const board = await createBoard("no-such-day", [
    { id: "a", vessel: "Aurora", berth: "B1", ...stay },
  ]);
  const ada = await open("ada", [board]);
  const departure = ada.form.getByLabel("Departure");
  await ada.find("Aurora");

  // The order of the day and the month follows the machine's language.
  await departure.press("ArrowUp");
  const isMonthFirst = (await departure.inputValue()).startsWith("2027-03");
  await ada.page.keyboard.press("ArrowDown");
  if (isMonthFirst) await ada.page.keyboard.press("ArrowRight");
  await ada.page.keyboard.type("29");
  await ada.form.getByLabel("Vessel").press("Enter");

  await expect(ada.form).toContainText("The departure is incomplete, or there is no such time");
  await expect(ada.button("Save")).toBeDisabled();
  await ada.button("Close").click();
  await ada.button("Unsaved: Aurora").click();
  await expect(ada.button("Save")).toBeDisabled();

  // The clocks skip this hour.
  await departure.fill("2027-03-28T02:30");
  await expect(ada.button("Save")).toBeDisabled();

  await departure.fill("2027-02-28T08:00");
  await ada.button("Save").click();
  await expectCall(board, "a", { end: at("2027-02-28T08:00"), version: 2 });
});

test("Backspace after saving or finding a name does not cancel the call", async ({ open }) => {
  const board = await createQuay("backspace");
  const proxy = new SocketProxy();
  const ada = await open("ada", [board], { prepare: proxy.prepare });
  const vessel = ada.form.getByLabel("Vessel");
  await ada.find("Aurora");
  await ada.page.keyboard.press("Backspace");
  await vessel.fill("Skuas");
  const release = proxy.delayEdits();

  await ada.page.keyboard.press("Enter");
  await ada.page.keyboard.press("Backspace");
  release();
  await expect(ada.button("Save")).toBeEnabled();
  await ada.page.keyboard.press("Backspace");

  await expect(vessel).toHaveValue("Sku");
  await ada.expectCaughtUp(board, 2);
});

test("typing goes on in a note while the majority is lost", async ({ open }) => {
  const board = await createQuay("typed-through");
  const proxy = new SocketProxy();
  proxy.reachable = ["s1", "s2"];
  const ada = await open("ada", [board], { prepare: proxy.prepare });
  await ada.select("Aurora");
  await ada.form.getByLabel("Note").fill("Needs");

  await disturb("cut-off", "s1", "s2");
  await expect(ada.pane().getByLabel("Connection")).toHaveText("Read-only");
  await ada.page.keyboard.type(" fresh");
  await expect(ada.form.getByLabel("Note")).toHaveValue("Needs fresh");
  await expect(ada.button("Save")).toBeDisabled();
  await disturb("heal", "s1", "s2");
  await expect(ada.pane().getByLabel("Connection")).toHaveText("Live");
  await ada.page.keyboard.type(" water");

  await ada.button("Save").click();
  await expectCall(board, "a", { note: "Needs fresh water" });
});

test("keys for a field that has just vanished are no shortcuts", async ({ open }) => {
  const board = await createQuay("vanished");
  const ada = await open("ada", [board]);
  await ada.shift("Petrel", 2);
  await ada.expectCaughtUp(board, 2);
  await ada.select("Aurora");
  await ada.form.getByLabel("Note").click();
  await edit(board, [{ op: "cancel", id: "a" }], "ben");
  await expect(ada.page.getByText("This call is gone")).toBeVisible();

  await ada.page.keyboard.press("Control+z");
  await ada.page.keyboard.type("n");

  await expect(ada.page.getByText("This call is gone")).toBeVisible();
  await ada.expectCaughtUp(board, 3);
});

test("the quay's form, reopened while it is saved, can be saved again after a rejection", async ({
  open,
}) => {
  const board = await createQuay("reopened");
  const proxy = new SocketProxy();
  const ada = await open("ada", [board], { prepare: proxy.prepare });
  const dialog = ada.page.getByRole("dialog");
  await ada.button("Berths and cranes").click();
  await dialog.getByLabel("Berth 1").fill("Deep");
  const release = proxy.delayEdits();
  await ada.button("Save").click();
  await ada.button("Close").click();
  await ada.button("Berths and cranes").click();
  await edit(board, [{ op: "equip", removeBerths: ["B3"], addBerths: ["Shallow"] }], "ben");
  release();
  await ada.expectCaughtUp(board, 2);

  await expect(dialog.getByLabel("Berth 1")).toHaveValue("Deep");
  await ada.button("Save").click();

  await ada.expectCaughtUp(board, 3);
  expect((await read(board)).state).toMatchObject({ berths: ["Deep", "B2", "Shallow"] });
});

test("a name with too many bytes gets a plain message, which goes once it is shorter", async ({
  open,
}) => {
  const board = await createQuay("long-name");
  const ada = await open("ada", [board]);
  await ada.select("Aurora");

  await ada.form.getByLabel("Vessel").fill("Ж".repeat(37));
  await ada.page.keyboard.press("Enter");
  await expect(ada.form).toContainText(
    "The vessel’s name is too long. Shorten it by 5 characters.",
  );
  await ada.form.getByLabel("Vessel").fill("Ж".repeat(32));
  await ada.page.keyboard.press("Enter");

  await ada.expectCaughtUp(board, 2);
  await expect(ada.page.getByText(/too long|not saved/)).toHaveCount(0);

  await ada.button("Berths and cranes").click();
  await ada.page.getByRole("dialog").getByLabel("Berth 1").fill("Ж".repeat(33));
  await expect(ada.page.getByRole("dialog")).toContainText("The name of berth 1 is too long.");
});
