/** Undo takes back the top step, or says why it cannot. It never reaches an earlier edit unasked. */

import { expect } from "@playwright/test";
import { createBoard, createQuay, edit, expectCall, hour } from "./cluster.ts";
import { test } from "./planner.ts";
import { SocketProxy } from "./socket-proxy.ts";

test("undo does not pass over a move to a board that has been closed", async ({ open }) => {
  const [east, west] = [await createQuay("shut-east"), await createBoard("shut-west", [])];
  const ada = await open("ada", [east, west]);
  await ada.shift("Petrel", 2);
  await ada.select("Aurora");
  await ada.button("Move to Shut West").click();
  await ada.expectCaughtUp(east, 3);
  await ada.button("Close Shut West").click();
  await expect(ada.pane(1)).toHaveCount(0);

  await ada.button("Undo").click();

  await expect(ada.alert).toContainText("Open Shut West");
  await ada.expectCaughtUp(east, 3);

  await ada.page.goBack();
  await ada.expectCaughtUp(west, 1, 1);
  await ada.button("Undo").click();
  await expectCall(east, "a", { vessel: "Aurora" });
  await expectCall(east, "p", { start: hour(12) });
});

test("a second try at undoing an edit that lost a race leaves the edit before it", async ({
  open,
}) => {
  const board = await createQuay("lost-race");
  const proxy = new SocketProxy();
  const ada = await open("ada", [board], { prepare: proxy.prepare });
  await ada.shift("Petrel", 2);
  await ada.expectCaughtUp(board, 2);
  const release = proxy.delayEdits();
  await ada.shift("Aurora", 2);
  await ada.page.keyboard.press("Control+z");
  await expect(ada.saving).toHaveText("2 edits pending");
  await edit(board, [{ op: "amend", id: "a", set: { start: hour(5) } }], "ben");
  release();
  await ada.expectCaughtUp(board, 3);

  await ada.page.keyboard.press("Control+z");

  await expect(ada.alert.filter({ hasText: "nothing to take back" })).toContainText("Aurora");
  await ada.expectCaughtUp(board, 3);
});

test("undo after a drop on a taken berth goes further only by skipping", async ({ open }) => {
  const board = await createQuay("taken-berth");
  const ada = await open("ada", [board]);
  await ada.shift("Petrel", 2);
  const { middle } = await ada.hull("Aurora");
  await ada.carry(middle, { ...middle, y: await ada.lane("B2") });
  await ada.drop();
  await expect(ada.alert).toContainText("Berth B2 is taken");

  for (const _ of [1, 2]) await ada.page.keyboard.press("Control+z");

  await ada.button("Skip this edit").click();
  await ada.expectCaughtUp(board, 2);
  await ada.button("Undo").click();
  await expectCall(board, "p", { start: hour(10) });
});
