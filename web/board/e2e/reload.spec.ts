/** A reload loses nothing without a warning. */

import { expect } from "@playwright/test";
import { createBoard, createQuay, edit, expectCall, hour } from "./cluster.ts";
import { test } from "./planner.ts";
import { SocketProxy } from "./socket-proxy.ts";

test("the page warns before a reload drops edits that are not stored, and says so after it", async ({
  open,
}) => {
  const board = await createQuay("unstored");
  const ada = await open("ada", [board]);
  const { page } = ada;
  await ada.select("Aurora");
  // A transaction that never ends keeps the client's writes waiting.
  await page.evaluate(
    () =>
      new Promise<void>((resolve) => {
        const opening = indexedDB.open("tessera");
        opening.onsuccess = () => {
          const edits = opening.result.transaction("edits", "readwrite").objectStore("edits");
          const hold = () => {
            edits.count().onsuccess = hold;
          };
          edits.count().onsuccess = () => resolve();
          hold();
        };
      }),
  );
  for (const _ of [1, 2, 3]) await page.keyboard.press("Shift+ArrowRight");
  await expect(ada.saving).toHaveText("3 edits pending");
  const questions: string[] = [];
  page.on("dialog", (dialog) => {
    questions.push(dialog.type());
    return dialog.accept();
  });

  await page.reload();

  expect(questions).toEqual(["beforeunload"]);
  await expect(page.locator(".banners")).toContainText("3 edits may be lost");
});

test("a note that is rejected after a reload comes back, with the vessel's name", async ({
  open,
}) => {
  const board = await createQuay("late-note");
  const proxy = new SocketProxy();
  const ada = await open("ada", [board], { prepare: proxy.prepare });
  await ada.select("Aurora");
  await ada.form.getByLabel("Note").fill("Needs a pilot");
  proxy.delayEdits();
  await ada.button("Save").click();
  await expect.poll(() => ada.stored()).toBe(1);
  await edit(board, [{ op: "amend", id: "a", set: { start: hour(5), note: "Two tugs" } }], "ben");

  const address = ada.page.url();
  await ada.page.goto("about:blank");
  const release = proxy.delayEdits();
  await ada.page.goto(address);
  release();

  await expect(ada.page.locator(".banners")).toContainText(/You amended Aurora.*Needs a pilot/);
  await expect(ada.page.locator(".banners")).not.toContainText("version");
  await ada.button("Unsaved: Aurora").click();
  await expect(ada.form.getByLabel("Note")).toHaveValue("Needs a pilot");
  await expect(ada.form.getByRole("status")).toContainText("Two tugs");
  await ada.button("Save").click();
  await expectCall(board, "a", { note: "Needs a pilot", start: hour(5) });
});

test("a field that a colleague has removed does not come back unasked", async ({ open }) => {
  const board = await createQuay("late-field");
  await edit(
    board,
    [{ op: "amend", id: "a", set: { fields: { Agent: "x", Hold: "customs" } } }],
    "ben",
  );
  const proxy = new SocketProxy();
  const ada = await open("ada", [board], { prepare: proxy.prepare });
  await ada.select("Aurora");
  await ada.form.getByLabel("Agent").fill("Ada");
  proxy.delayEdits();
  await ada.button("Save").click();
  await expect.poll(() => ada.stored()).toBe(1);
  await edit(board, [{ op: "amend", id: "a", set: { fields: { Agent: "Ada" } } }], "ben");

  const address = ada.page.url();
  await ada.page.goto("about:blank");
  const release = proxy.delayEdits();
  await ada.page.goto(address);
  release();

  await ada.button("Unsaved: Aurora").click();
  await expect(ada.form.locator(".clashes")).toContainText("Hold");
  await expect(ada.button("Save")).toBeDisabled();
});

test("typing that begins during a move returns with the ship", async ({ open }) => {
  const [home, away] = [await createQuay("harbour"), await createBoard("roads", [])];
  const proxy = new SocketProxy();
  const ada = await open("ada", [home, away], { prepare: proxy.prepare });
  await ada.select("Aurora");
  const release = proxy.delayEdits();
  await ada.button("Move to Roads").click();
  await expect(ada.ship("Aurora", 1)).toBeVisible();
  await ada.form.getByLabel("Note").fill("Needs a pilot");
  const other = { id: "a", vessel: "Other", berth: "B1", start: hour(0), end: hour(48) };
  await edit(away, [{ op: "book", call: other }], "ben");

  release();

  await expect(ada.saving).toHaveText("Nothing pending");
  await expect(ada.form.getByLabel("Note")).toHaveValue("Needs a pilot");
  await ada.button("Save").click();
  await expectCall(home, "a", { note: "Needs a pilot" });
});
