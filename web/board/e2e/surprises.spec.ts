/** A gesture does what it shows, and an edit that fails says so. */

import { expect } from "@playwright/test";
import { createBoard, createQuay, edit, expectCall, hour, read } from "./cluster.ts";
import { PX_PER_HOUR, test } from "./planner.ts";
import { SocketProxy } from "./socket-proxy.ts";

test("a rejected undo is tried again, and the edit before it is reached only by skipping", async ({
  open,
}) => {
  const board = await createQuay("second-try");
  const ada = await open("ada", [board]);
  const undo = ada.page.getByLabel("Undo");
  await ada.shift("Petrel", 2);
  await ada.shift("Aurora", 20);
  await ada.expectCaughtUp(board, 3);

  await edit(
    board,
    [{ op: "book", call: { id: "t", berth: "B1", start: hour(4), end: hour(6) } }],
    "ben",
  );
  await ada.expectCaughtUp(board, 4);
  await undo.dblclick();
  await expect(ada.alert).toContainText("Berth B1 is taken");
  await ada.expectCaughtUp(board, 4);
  await edit(board, [{ op: "cancel", id: "t" }], "ben");
  await undo.click();
  await expectCall(board, "a", { start: hour(4) });

  await ada.page.getByLabel("Redo").click();
  await ada.expectCaughtUp(board, 7);
  await edit(board, [{ op: "amend", id: "a", set: { start: hour(25) } }], "ben");
  await ada.expectCaughtUp(board, 8);
  for (const _ of [1, 2]) {
    await undo.click();
    await expect(ada.alert).toContainText("Aurora has been changed meanwhile");
  }
  await ada.expectCaughtUp(board, 8);

  await ada.page.getByRole("button", { name: "Skip this edit" }).click();
  await undo.click();
  await expectCall(board, "p", { start: hour(10) });
});

test("a drop outside the chart changes nothing, and a drag may leave and return", async ({
  open,
}) => {
  const board = await createQuay("outside");
  const ada = await open("ada", [board]);
  const { middle, x, width } = await ada.hull("Aurora");
  const history = { ...middle, x: 1300 };
  const [toolbar, names, footer] = [
    { x: 600, y: 70 },
    { ...middle, x: 40 },
    { x: 600, y: 835 },
  ];
  const bow = { ...middle, x: x + width - 4 };
  for (const [from, to] of [
    [middle, history],
    [middle, toolbar],
    [middle, names],
    [middle, footer],
    [bow, history],
  ] as const) {
    await ada.carry(from, { ...from, x: from.x + 50 });
    await expect(ada.page.locator(".ghost")).toBeVisible();
    await ada.page.mouse.move(to.x, to.y, { steps: 3 });
    await expect(ada.page.locator(".ghost")).toHaveCount(0);
    await ada.drop();
  }
  await ada.expectCaughtUp(board, 1);

  await ada.carry(middle, history);
  await ada.page.mouse.move(middle.x + 2 * PX_PER_HOUR, middle.y);
  await ada.drop();
  await expectCall(board, "a", { start: hour(6) });
});

test("rejections are shown on the fleet page, and the undo stack outlasts the visit", async ({
  open,
}) => {
  const board = await createQuay("away");
  const proxy = new SocketProxy();
  const admin = await open("admin", [board], { prepare: proxy.prepare });
  const { page } = admin;
  await admin.shift("Aurora", 2);
  await admin.expectCaughtUp(board, 2);
  const release = proxy.delayEdits();
  await admin.shift("Petrel", 2);
  await admin.shift("Petrel", 2);
  await page.getByRole("link", { name: "Fleet" }).click();
  await expect(page.getByTestId("token-holder")).toBeVisible();

  await edit(board, [{ op: "amend", id: "p", set: { note: "Two tugs" } }], "ben");
  release();

  const notice = admin.alert.filter({ hasText: "You moved Petrel on Away, which was not saved" });
  await notice.getByLabel("Dismiss").click();
  await page.getByRole("link", { name: "Berth plan" }).click();
  await notice.getByLabel("Dismiss").click();
  await expect(admin.alert).toHaveCount(0);
  await page.getByLabel("Undo").click();
  await expectCall(board, "a", { start: hour(4) });
});

test("cranes change only as the page shows or says", async ({ open }) => {
  const ship = {
    id: "a",
    vessel: "Aurora",
    berth: "B1",
    cranes: ["QC1", "QC2"],
    start: hour(4),
    end: hour(16),
  };
  const board = await createBoard("cranes", [ship]);
  const small = await createBoard("small", [], { init: { berths: ["B1"], cranes: ["C1"] } });
  const ada = await open("ada", [board, small]);

  const { x } = (await ada.hull("Aurora")).middle;
  await ada.carry({ x, y: await ada.lane("QC1") }, { x, y: await ada.lane("QC2") });
  await ada.drop();
  await ada.expectCaughtUp(board, 1);

  await ada.select("Aurora");
  await ada.form.getByRole("combobox").selectOption("B3");
  await expect(ada.form.getByRole("status")).toHaveText("At B3 it gets QC5 QC6.");
  await ada.form.getByRole("button", { name: "Save" }).click();
  await expectCall(board, "a", { berth: "B3", cranes: ["QC5", "QC6"] });

  await ada.form.getByRole("button", { name: "Move to Small" }).click();
  await expect(ada.alert).toContainText("It had 2, and Small has 1 crane.");
  await ada.expectCaughtUp(small, 1, 1);
  expect((await read(small)).state.calls.a?.cranes).toEqual(["C1"]);
});
