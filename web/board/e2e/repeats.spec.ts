/** A double click or a held key acts once. */

import { expect } from "@playwright/test";
import { createBoard, createQuay, expectCall, hour, read } from "./cluster.ts";
import { PX_PER_HOUR, test } from "./planner.ts";

test("a double click or a held M moves a ship once", async ({ open }) => {
  const [east, west] = [await createQuay("once-east"), await createBoard("once-west", [])];
  const ada = await open("ada", [east, west]);
  await ada.select("Aurora");

  await ada.clickTwice(ada.button("Move to Once West"), () => ada.expectCaughtUp(west, 1, 1));
  await ada.expectCaughtUp(west, 1, 1);

  await ada.select("Petrel");
  await ada.hold("m");
  await ada.expectCaughtUp(west, 2, 1);
  await ada.expectCaughtUp(east, 3);

  await ada.button("Move to Once East").focus();
  await ada.hold("Enter");
  await ada.expectCaughtUp(west, 3, 1);
  await expectCall(east, "p", { vessel: "Petrel" });
});

test("a double click or a held key undoes one edit, but an arrow repeats", async ({ open }) => {
  const board = await createQuay("once-undone");
  const ada = await open("ada", [board]);
  const { keyboard } = ada.page;
  await ada.select("Aurora");
  await keyboard.down("Shift");
  await ada.hold("ArrowRight");
  await keyboard.up("Shift");
  await ada.expectCaughtUp(board, 5);

  await ada.button("Undo").dblclick();
  await ada.expectCaughtUp(board, 6);
  await keyboard.down("Control");
  await ada.hold("z");
  await keyboard.up("Control");

  await ada.expectCaughtUp(board, 7);
  await expectCall(board, "a", { start: hour(5) });
});

test("the rest of a double click or a held key does not act on what appears", async ({ open }) => {
  const board = await createQuay("once-each");
  const ada = await open("ada", [board]);
  const dialog = ada.page.getByRole("dialog");

  await ada.hold("n");
  await expect(ada.form.getByLabel("Vessel")).toHaveValue("");
  await ada.button("Close").click();

  await ada.clickTwice(ada.button("Berths and cranes"), () => expect(dialog).toBeVisible());
  await ada.clickTwice(dialog.getByLabel("Remove QC4"));
  await ada.button("Save").click();
  await ada.expectCaughtUp(board, 2);
  expect((await read(board)).state).toMatchObject({ cranes: ["QC1", "QC2", "QC3", "QC5", "QC6"] });

  // The chart lies under the search's rows.
  await ada.button("Find a vessel").click();
  await ada.clickTwice(dialog.getByRole("option", { name: "Petrel" }));
  await expect(ada.form.getByRole("heading")).toHaveText("Petrel");
  await ada.expectCaughtUp(board, 2);
});

for (const width of [1280, 1920]) {
  test(`a double click on any hull or crane bar only selects it, at ${width} px`, async ({
    open,
  }) => {
    const boards = [await createQuay(`left-${width}`), await createQuay(`right-${width}`)];
    const ada = await open("ada", boards, { context: { viewport: { width, height: 800 } } });
    for (const place of boards.keys()) {
      for (const [vessel, crane] of [
        ["Aurora", "QC1"],
        ["Petrel", "QC3"],
      ] as const) {
        for (const isBar of [false, true]) {
          const { middle } = await ada.hull(vessel, place);
          const y = isBar ? await ada.lane(crane, place) : middle.y;

          await ada.page.mouse.dblclick(middle.x, y, { delay: 50 });

          await expect(ada.form.getByRole("heading")).toHaveText(vessel);
          await expect(ada.form).toContainText(place === 0 ? "Left" : "Right");
          await ada.page.keyboard.press("Escape");
          await expect(ada.form).toHaveCount(0);
        }
      }
    }
    for (const [place, board] of boards.entries()) await ada.expectCaughtUp(board, 1, place);
  });
}

test("a double click on water books where it began, although the panel closes", async ({
  open,
}) => {
  const boards = [await createQuay("water-left"), await createQuay("water-right")];
  const ada = await open("ada", boards);
  await ada.select("Aurora");
  const { x } = await ada.hull("Aurora", 1);

  await ada.page.mouse.dblclick(x + PX_PER_HOUR / 2, await ada.lane("B3", 1), { delay: 50 });
  await ada.form.getByLabel("Vessel").fill("Skua");
  await ada.button("Book").click();

  await ada.expectCaughtUp("water-right", 2, 1);
  const calls = Object.values((await read("water-right")).state.calls);
  expect(calls).toContainEqual(expect.objectContaining({ berth: "B3", start: hour(4) }));
});

test("a ship can be dragged by the second press of a double click", async ({ open }) => {
  const board = await createQuay("click-and-drag");
  const ada = await open("ada", [board]);
  await ada.select("Aurora");
  const { middle } = await ada.hull("Aurora");

  await ada.page.mouse.down({ clickCount: 2 });
  await ada.page.mouse.move(middle.x + PX_PER_HOUR, middle.y, { steps: 3 });
  await ada.drop();

  await expectCall(board, "a", { start: hour(5) });
});

test("each of several unhurried clicks on Undo takes back an edit", async ({ open }) => {
  const board = await createQuay("thrice-undone");
  const ada = await open("ada", [board]);
  await ada.select("Aurora");
  for (const _ of [1, 2, 3]) await ada.page.keyboard.press("Shift+ArrowRight");
  await ada.expectCaughtUp(board, 4);

  await ada.button("Undo").click({ clickCount: 3, delay: 250 });

  await ada.expectCaughtUp(board, 7);
  await expectCall(board, "a", { start: hour(4) });
});

test("a key cancels a call only once that is in sight", async ({ open }) => {
  const board = await createQuay("unseen");
  const ada = await open("ada", [board]);
  await ada.select("Aurora");
  await ada.page.keyboard.press("PageDown");

  await ada.hold("Backspace");

  await expect(ada.alert).toContainText("Aurora was out of sight");
  await expect(ada.ship("Aurora").locator(".hull")).toBeInViewport();
  await ada.expectCaughtUp(board, 1);
  await ada.page.keyboard.press("Backspace");
  await ada.expectCaughtUp(board, 2);
});
