/** What planners and operators need on an ordinary day, beyond editing the chart. */

import { expect } from "@playwright/test";
import { api, createBoard, createQuay, edit, expectCall, hour, read } from "./cluster.ts";
import { report } from "./large-fleet.ts";
import { test } from "./planner.ts";

test("every match of a search can be reached, by the keys and by scrolling", async ({ open }) => {
  const calls = Array.from({ length: 120 }, (_, i) => ({
    id: `c${i}`,
    vessel: `Feeder ${i}`,
    berth: "B1",
    start: hour(2 * i + 2),
    end: hour(2 * i + 3),
  }));
  const ada = await open("ada", [await createBoard("many-matches", calls)]);
  const { keyboard } = ada.page;
  const rows = ada.page.getByRole("dialog").getByRole("option");

  await ada.button("Find a vessel").click();
  await keyboard.type("eeder");
  await expect(rows.first()).toContainText("Feeder 0");
  for (let i = 0; i < 20; i++) await keyboard.press("ArrowDown");
  await expect(rows.nth(20)).toBeInViewport();
  await expect(async () => {
    await rows.last().scrollIntoViewIfNeeded();
    expect(await rows.count()).toBe(120);
  }).toPass();
  await rows.last().click();

  await expect(ada.form.getByRole("heading")).toHaveText("Feeder 119");
});

test("a cancelled ship is named in the history, found, and booked again", async ({ open }) => {
  const board = await createQuay("cancelled");
  const amend = (i: number) => edit(board, [{ op: "amend", id: "a", set: { note: `${i}` } }]);
  for (let i = 0; i < 30; i++) await amend(i);
  await edit(board, [{ op: "cancel", id: "p" }], "ben");
  const ada = await open("ada", [board]);
  const dialog = ada.page.getByRole("dialog");

  await expect(ada.history.getByRole("listitem").first()).toContainText("cancelled Petrel");
  await ada.button("Find a vessel").click();
  await ada.page.keyboard.type("etrel");
  await dialog.getByRole("option", { name: "Cancelled by Ben" }).click();
  await expect(dialog.getByRole("option", { name: "Petrel, berth B2" })).toBeVisible();
  await ada.button("Undo the cancellation…").click();
  await ada.button("Undo the edit").click();

  await expectCall(board, "p", { vessel: "Petrel", berth: "B2" });
});

test("a move to another board is undone with a colleague's note, but not with their new time", async ({
  open,
}) => {
  const [east, west] = [await createQuay("noted-east"), await createBoard("noted-west", [])];
  const ada = await open("ada", [east, west]);
  await ada.select("Aurora");
  await ada.page.keyboard.press("m");
  await ada.expectCaughtUp(west, 1, 1);
  const set = { note: "Pilot at 6", vessel: "Aurora II", fields: { IMO: "9321483" } };
  await edit(west, [{ op: "amend", id: "a", set }], "ben");
  await ada.expectCaughtUp(west, 2, 1);

  await ada.button("Undo").click();
  await expectCall(east, "a", { ...set, berth: "B1", cranes: ["QC1"] });
  await ada.expectCaughtUp(west, 3, 1);
  expect((await read(west)).state.calls).toEqual({});

  await ada.button("Redo").click();
  await expectCall(west, "a", set);
  await edit(west, [{ op: "amend", id: "a", set: { end: hour(17) } }], "ben");
  await ada.expectCaughtUp(west, 5, 1);
  await ada.button("Undo").click();
  await expect(ada.alert).toContainText("That can’t be undone");
});

test("a rejected drag leaves Redo as it was", async ({ open }) => {
  const board = await createQuay("redo-stays");
  const ada = await open("ada", [board]);
  await ada.shift("Aurora", 2);
  await ada.expectCaughtUp(board, 2);
  await ada.button("Undo").click();
  await ada.expectCaughtUp(board, 3);

  const { middle } = await ada.hull("Aurora");
  await ada.carry(middle, { ...middle, y: await ada.lane("B2") });
  await ada.drop();
  await expect(ada.alert).toContainText("Petrel");
  await ada.button("Redo").click();

  await expectCall(board, "a", { berth: "B1", start: hour(6) });
});

test("long names of berths and cranes are shown whole, and a reader is told why nothing moves", async ({
  open,
}) => {
  const init = { berths: ["Amazonehaven 1"], cranes: ["Liebherr 1", "Liebherr 2"] };
  const guest = await open("guest", [await createBoard("long-names", [], { init })]);
  const names = guest.pane().locator(".gutter span");

  await expect(names).toHaveCount(3);
  await expect
    .poll(() => names.evaluateAll((all) => all.some((it) => it.scrollWidth > it.clientWidth)))
    .toBe(false);
  await expect(guest.pane().getByTitle("no right to write this board")).toContainText("sign-in");
});

test("the first page is a berth plan, though another kind of board comes first", async ({
  open,
}) => {
  await api("PUT", "/v1/boards/0-settings", { app: "json", init: {} });

  const ada = await open("ada", []);

  await expect(ada.pane().getByLabel("Connection")).toHaveText("Live");
  await api("DELETE", "/v1/boards/0-settings?purge=true");
});

test("a preview says what changes beside a call's place", async ({ open }) => {
  const board = await createQuay("what-changes");
  await edit(board, [{ op: "amend", id: "a", set: { note: "Late", cranes: ["QC2"] } }], "ben");
  const ada = await open("ada", [board]);

  await ada.button("See the plan after edit 1").click();
  await ada.button("Put back…").click();

  await expect(ada.page.getByRole("list", { name: "Changes" })).toContainText(
    "Cranes: QC2 → QC1Note: Late → none",
  );
});

test("the fleet page advises, and does not call a change under way that waits", async ({
  open,
}) => {
  const usual = report(0);
  const directory = { board: ".directory", problem: "no_majority", waitingFor: ["s212"] };
  const reserve = { withoutServer: { keepsUp: true }, withoutZone: { keepsUp: false } };
  const json = { ...usual, moving: 0, troubles: [...usual.troubles, directory], reserve };
  const { page } = await open("admin", ["rotterdam-north"], {
    prepare: (it) => it.context().route("**/v1/status*", (route) => route.fulfill({ json })),
  });
  const card = (name: string) => page.getByRole("region", { name, exact: true });

  await page.getByRole("link", { name: "Fleet" }).click();

  await expect(card("What to do").getByRole("listitem")).toHaveText([
    /Bring back what the boards wait for/,
    /after the loss of a zone/,
  ]);
  await expect(card("Roster changes")).toContainText("Waiting to replace s212");
  await expect(card("Boards")).toContainText("2 in trouble");
  await expect(card("Boards in trouble")).toContainText("2 and the directory");
});
