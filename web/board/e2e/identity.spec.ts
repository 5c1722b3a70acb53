/** Typing, the selection and notices stay with the right ship and berth. Where that is unclear, the page asks. */

import { expect } from "@playwright/test";
import { expectAccessible } from "./axe.ts";
import {
  createBoard,
  createQuay,
  edit,
  expectCall,
  hour,
  moveCall,
  read,
  SERVERS,
} from "./cluster.ts";
import { test } from "./planner.ts";
import { SocketProxy } from "./socket-proxy.ts";

const AURORA = { id: "a", vessel: "Aurora", berth: "B3", start: hour(4), end: hour(16) };
const TERN = { ...AURORA, vessel: "Tern" };

for (const added of [["B9"], ["Deep", "B9"]]) {
  test(`a booking asks for its berth when B3 gives way to ${added}`, async ({ open }) => {
    const board = await createBoard(`asked-${added.length}`, []);
    const ada = await open("ada", [board]);
    await ada.page.mouse.dblclick(600, await ada.lane("B3"));
    await ada.form.getByLabel("Vessel").fill("Skua");

    await edit(board, [{ op: "equip", removeBerths: ["B3"], addBerths: added }], "ben");

    await expect(ada.form).toContainText("Berth B3 is gone");
    await expect(ada.form.getByRole("combobox")).toHaveValue("");
    await expect(ada.button("Book")).toBeDisabled();
    await expectAccessible(ada.page, "a question");
    await ada.button(`Use ${added[0]}`).click();
    await ada.button("Book").click();
    await ada.expectCaughtUp(board, 2);
    expect(Object.values((await read(board)).state.calls)).toMatchObject([
      { vessel: "Skua", berth: added[0] },
    ]);
  });
}

test("typing goes on while a colleague moves the ship to the other open board", async ({
  open,
}) => {
  // The other board has a ship with the same id, so the move gives Aurora another.
  const east = await createQuay("taken-east");
  const west = await createBoard("taken-west", [{ ...TERN, berth: "B1" }]);
  const ada = await open("ada", [east, west]);
  await ada.select("Aurora");
  await ada.form.getByLabel("Note").fill("Needs");

  await moveCall(east, "a", west, { ...AURORA, id: "a2" });
  await ada.page.keyboard.type(" fresh");
  await expect(ada.form.locator("header")).toContainText("Taken West");
  await ada.page.keyboard.type(" water");

  await expect(ada.pane().locator(".water")).not.toContainText("Aurora");
  await ada.button("Save").click();
  await expectCall(west, "a2", { note: "Needs fresh water" });
  await expectCall(west, "a", { vessel: "Tern", note: "" });
});

test("typing waits for a ship that a colleague moves to a board that is not open", async ({
  open,
}) => {
  const [east, west] = [await createQuay("left-east"), await createBoard("left-west", [])];
  const ada = await open("ada", [east]);
  await ada.select("Aurora");
  await ada.form.getByLabel("Note").fill("Two tugs");

  await moveCall(east, "a", west, AURORA);

  await expect(ada.form).toContainText("Look for it on Left West");
  await expect(ada.button("Save")).toBeDisabled();
  await expect(ada.page.locator(".ghost")).toHaveCount(0);
  await ada.page.evaluate((hash) => location.assign(hash), `#board=${east}&board=${west}`);
  await ada.button("Continue with Aurora on Left West").click();
  await ada.button("Save").click();
  await expectCall(west, "a", { note: "Two tugs" });
});

test("typing does not pass to another ship that gets the id of a cancelled one", async ({
  open,
}) => {
  const board = await createQuay("reused-id");
  const ada = await open("ada", [board]);
  const note = ada.form.getByLabel("Note");
  await ada.select("Aurora");
  await note.fill("Dangerous");

  await edit(board, [{ op: "cancel", id: "a" }], "ben");
  await edit(board, [{ op: "book", call: TERN }], "ben");
  await ada.expectCaughtUp(board, 3);
  await ada.page.keyboard.type(" goods");

  await expect(ada.form.getByRole("heading")).toHaveText("Aurora");
  await expect(ada.button("Save")).toBeDisabled();
  await ada.select("Tern");
  await expect(note).toHaveValue("");
  await ada.button("Unsaved: Aurora").click();
  await expect(note).toHaveValue("Dangerous goods");
  await ada.button("History").click();
  await expect(ada.history).toContainText("Ben cancelled Aurora");
});

test("nor does a note that is rejected after a reload", async ({ open }) => {
  const board = await createQuay("reused-late");
  const proxy = new SocketProxy();
  const ada = await open("ada", [board], { prepare: proxy.prepare });
  await ada.select("Aurora");
  await ada.form.getByLabel("Note").fill("Dangerous goods");
  proxy.delayEdits();
  await ada.button("Save").click();

  await ada.reloadWith(1, proxy, () =>
    edit(
      board,
      [
        { op: "cancel", id: "a" },
        { op: "book", call: TERN },
      ],
      "ben",
    ),
  );

  await expect(ada.page.locator(".banners")).toContainText("Dangerous goods");
  await expect(ada.page.locator(".banners")).not.toContainText("Tern");
  await ada.select("Tern");
  await expect(ada.form.getByLabel("Note")).toHaveValue("");
});

for (const isReplaced of [false, true]) {
  test(`a note behind a drag that is rejected after a reload ${isReplaced ? "stays off another ship" : "comes back"}`, async ({
    open,
  }) => {
    const board = await createQuay(`behind-${isReplaced}`);
    const proxy = new SocketProxy();
    const ada = await open("ada", [board], { prepare: proxy.prepare });
    proxy.delayEdits();
    await ada.shift("Aurora", 3);
    await ada.select("Aurora");
    await ada.form.getByLabel("Note").fill("Dangerous goods");
    await ada.button("Save").click();

    await ada.reloadWith(2, proxy, () =>
      edit(
        board,
        isReplaced
          ? [
              { op: "cancel", id: "a" },
              { op: "book", call: TERN },
            ]
          : [{ op: "amend", id: "a", set: { berth: "B3" } }],
        "ben",
      ),
    );

    await expect(ada.page.locator(".banners")).toContainText("Dangerous goods");
    await expect(ada.page.locator(".banners")).not.toContainText("Tern");
    await ada.select(isReplaced ? "Tern" : "Aurora");
    await expect(ada.form.getByLabel("Note")).toHaveValue(isReplaced ? "" : "Dangerous goods");
  });
}

test("the page asks about a ship that is renamed in edits which it has missed", async ({
  open,
}) => {
  const board = await createQuay("renamed-unseen");
  const proxy = new SocketProxy();
  const ada = await open("ada", [board], { prepare: proxy.prepare });
  await ada.select("Aurora");
  await ada.form.getByLabel("Note").fill("Two tugs");

  proxy.cutAll();
  await edit(board, [{ op: "amend", id: "a", set: { vessel: "Aurora II" } }], "ben");
  for (let i = 0; i < 210; i++)
    await edit(board, [{ op: "amend", id: "p", set: { note: `${i}` } }]);
  proxy.reachable = SERVERS;

  await expect(ada.form).toContainText("This call has been changed or replaced");
  await ada.button("Continue with Aurora II on Renamed Unseen").click();
  await ada.button("Save").click();
  await expectCall(board, "a", { vessel: "Aurora II", note: "Two tugs" });
});

test("the selection follows a move through its undo and redo", async ({ open }) => {
  const [east, west] = [await createQuay("back-east"), await createBoard("back-west", [])];
  const ada = await open("ada", [east, west]);
  await ada.select("Aurora");
  await ada.button("Move to Back West").click();
  await ada.expectCaughtUp(west, 1, 1);

  await ada.button("Undo").click();
  await ada.expectCaughtUp(east, 3);
  await expect(ada.form.locator("header")).toContainText("AuroraBack East");

  await ada.button("Redo").click();
  await ada.expectCaughtUp(west, 3, 1);
  await expect(ada.form.locator("header")).toContainText("AuroraBack West");
});

test("a ship stays put if the other board has no berths", async ({ open }) => {
  const east = await createQuay("bare-east");
  const west = await createBoard("bare-west", [], { init: { berths: [], cranes: [] } });
  const ada = await open("ada", [east, west]);
  await ada.select("Aurora");

  for (const move of [
    () => ada.page.keyboard.press("m"),
    () => ada.button("Move to Bare West").click(),
  ]) {
    await move();
    await expect(ada.alert).toContainText("Bare West has no berths yet");
    await ada.button("Dismiss").click();
    await expect(ada.form.locator("header")).toContainText("AuroraBare East");
  }
});

test("a rename that cannot be undone names the ship that is in the way", async ({ open }) => {
  const board = await createQuay("in-the-way");
  const ada = await open("ada", [board]);
  await ada.button("Berths and cranes").click();
  await ada.page.getByRole("dialog").getByLabel("Berth 1").fill("Deep");
  await ada.button("Save").click();
  await ada.expectCaughtUp(board, 2);
  const call = { id: "t", vessel: "Tern", berth: "Deep", start: hour(30), end: hour(40) };
  await edit(board, [{ op: "book", call }], "ben");
  await ada.expectCaughtUp(board, 3);

  await ada.button("Undo").click();

  await expect(ada.alert).toContainText("Tern would be left without it");
});

test("a form that removes a berth which a colleague books saves its other changes", async ({
  open,
}) => {
  const board = await createQuay("booked-meanwhile");
  const ada = await open("ada", [board]);
  const dialog = ada.page.getByRole("dialog");
  await ada.button("Berths and cranes").click();
  await dialog.getByLabel("Berth 1").fill("Deep");
  await dialog.getByLabel("Remove B3").click();
  await edit(board, [{ op: "book", call: { ...TERN, id: "t" } }], "ben");
  await ada.expectCaughtUp(board, 2);

  await ada.button("Save").click();
  await expect(dialog.getByRole("status")).toContainText("except for removing B3");
  await ada.button("Save").click();

  await ada.expectCaughtUp(board, 3);
  expect((await read(board)).state).toMatchObject({ berths: ["Deep", "B2", "B3"] });
});

test("a name of only spaces is refused, and a name is found without its special letters", async ({
  open,
}) => {
  const board = await createBoard("spelling", [{ ...AURORA, vessel: "Mærsk Søby" }]);
  const ada = await open("ada", [board]);
  await ada.button("Find a vessel").click();
  await ada.page.keyboard.type("maersk soby\n");

  await ada.form.getByLabel("Vessel").fill("  ");

  await expect(ada.form).toContainText("The vessel’s name is only spaces");
  await expect(ada.button("Save")).toBeDisabled();
});
