/** The history describes all of an edit, and is that of the board in use. */

import { expect } from "@playwright/test";
import { createBoard, createQuay, edit, hour } from "./cluster.ts";
import { test } from "./planner.ts";

test("the history gives both new times, a swap of names, and a new order", async ({ open }) => {
  const board = await createQuay("described");
  const ada = await open("ada", [board]);
  const dialog = ada.page.getByRole("dialog");
  await edit(board, [{ op: "amend", id: "a", set: { start: hour(5), end: hour(88) } }], "ben");
  await ada.expectCaughtUp(board, 2);
  await ada.button("Berths and cranes").click();
  await dialog.getByLabel("Berth 1").fill("B2");
  await dialog.getByLabel("Berth 2").fill("B1");
  await dialog.getByLabel("Move QC2 up").click();
  await ada.button("Add a crane").click();
  await ada.button("Save").click();

  await expect(ada.history.getByRole("listitem")).toContainText([
    /\+QC7 · berths B\d and B\d swapped names · new order of cranes/,
    /Ben moved Aurora.*arrives.*leaves/,
  ]);
});

test("a vessel that is found on the second board is in sight, with that board's history", async ({
  open,
}) => {
  const tern = { id: "t", vessel: "Tern", berth: "B1", start: hour(500), end: hour(512) };
  // This one is in sight only until the panel takes its room.
  const skua = { id: "s", vessel: "Skua", berth: "B1", start: hour(36), end: hour(48) };
  const boards = [await createQuay("found-east"), await createBoard("found-west", [tern, skua])];
  const ada = await open("ada", boards);

  for (const vessel of ["Skua", "Tern"]) {
    await ada.pane().getByRole("application").focus();
    await ada.find(vessel);
    await ada.button("History").click();

    await expect(ada.ship(vessel, 1).locator(".hull")).toBeInViewport({ ratio: 0.9 });
    await expect(ada.history).toContainText("Found West");
    await ada.button("History").click();
  }
});
