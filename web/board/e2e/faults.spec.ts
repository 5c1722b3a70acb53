import { expect } from "@playwright/test";
import { api, createQuay, disturb, edit, expectCall, hour, SERVERS, urlOf } from "./cluster.ts";
import { Planner, test } from "./planner.ts";
import { SocketProxy } from "./socket-proxy.ts";

test("a reload keeps unanswered edits, and each is applied once", async ({ open }) => {
  const board = await createQuay("reload");
  const tap = new SocketProxy();
  const ada = await open("ada", [board], { prepare: tap.prepare });
  tap.deafTo = SERVERS;

  // The first is applied, but the page can't know. The second follows it.
  await ada.shift("Aurora", 2);
  await expectCall(board, "a", { start: hour(6) });
  await ada.shift("Petrel", 5);
  await expect.poll(() => ada.stored()).toBe(2);
  await ada.page.reload();
  await expect(ada.saving).toHaveText("2 edits pending");

  tap.deafTo = [];
  await ada.page.reload();
  await ada.expectCaughtUp(board, 3);
  await expectCall(board, "p", { start: hour(15) });
  await expect(ada.alert).toHaveCount(0);
  await expect.poll(() => ada.stored()).toBe(0);
});

test("a closed tab's edits go on in the next tab, and an open tab keeps its own", async ({
  open,
}) => {
  const board = await createQuay("closed");
  const tap = new SocketProxy();
  const ada = await open("ada", [board], { prepare: tap.prepare });
  const newTab = async () => {
    const page = await ada.page.context().newPage();
    await page.goto(`${urlOf("s1")}/#board=${board}`);
    return new Planner(page);
  };
  tap.deafTo = SERVERS;

  // The first edit is applied unbeknown to the page. The second builds on it, and the third will
  // lose to a colleague's. Neither gets from this page to a server.
  await ada.shift("Aurora", 2);
  await expectCall(board, "a", { start: hour(6) });
  tap.delayEdits();
  await ada.shift("Aurora", 1);
  await ada.shift("Petrel", 5);
  await expect.poll(() => ada.stored()).toBe(3);
  const bystander = await newTab();
  await bystander.expectCaughtUp(board, 2);
  await ada.page.close();
  await edit(board, [{ op: "amend", id: "p", set: { note: "Two tugs" } }], "ben");
  const locks = () => bystander.page.evaluate(async () => (await navigator.locks.query()).held);
  await expect.poll(locks).toHaveLength(1);

  const next = await newTab();

  await next.expectCaughtUp(board, 4);
  await expectCall(board, "a", { start: hour(7) });
  await expect(next.page.locator(".banners")).toContainText(
    /Saved 2 edits of the 3 .*You moved Petrel on Closed, which was not saved/,
  );
  await expect.poll(() => next.stored()).toBe(0);
});

test("on a minority side the page says so and is read-only, until the cut heals", async ({
  open,
}) => {
  const board = await createQuay("minority");
  const tap = new SocketProxy();
  tap.reachable = ["s1", "s2"];
  const ada = await open("ada", [board], { prepare: tap.prepare });
  const ben = await open("ben", [board]);

  await disturb("cut-off", "s1", "s2");

  await expect(ada.page.getByText("Cut off from this board’s majority.")).toBeVisible();
  await expect(ada.page.getByRole("button", { name: "Book a call" })).toBeDisabled();
  await ada.shift("Aurora", 3);
  await expect(ada.saving).toHaveText("Nothing pending");

  // Ben's page came from the same server, but can reach the other side.
  await expect(ben.pane().getByTestId("server")).toHaveText(/s[345]/);
  await expect(ben.pane().getByLabel("Connection")).toHaveText("Live");
  await ben.shift("Petrel", 4);
  await ben.expectCaughtUp(board, 2);
  await expect(ada.pane().getByTestId("seq")).toHaveText("1");
  await expect(ada.pane().getByLabel("Connection")).toHaveText("Read-only");

  await disturb("heal", "s1", "s2");

  await expect(ada.pane().getByLabel("Connection")).toHaveText("Live");
  await ada.expectCaughtUp(board, 2);
  await ada.shift("Aurora", 1);
  await expectCall(board, "a", { start: hour(5) });
});

test("moves that wait for another board show which ships they hold, and who made them", async ({
  open,
}) => {
  const board = await createQuay("holding");
  const tap = new SocketProxy();
  const ada = await open("ada", [board], { prepare: tap.prepare });
  const tern = { id: "t", vessel: "Tern", berth: "B3", start: hour(4), end: hour(20) };
  const move = (n: number, op: object) => ({ client: "other", n, subject: "Ben", ops: [op] });
  const awaited = ada.page.locator(".awaited");

  // A real hold lasts only if its decider fails within a few milliseconds, which a test cannot
  // time.
  const pending = [move(1, { op: "book", call: tern }), move(2, { op: "cancel", id: "a" })];
  tap.tell({ type: "pending", board, pending });
  await expect(awaited).toHaveText([/Tern\s*Moving in\W+Ben/, /Aurora\s*Moving out\W+Ben/]);
  await expect(ada.pane().getByLabel("Moves")).toHaveText("2 moves under way");

  tap.tell({ type: "pending", board, pending: [] });
  await expect(awaited).toHaveCount(0);
  await expect(ada.pane().getByLabel("Moves")).toHaveCount(0);
});

test("a board that is deleted while it is open says so", async ({ open }) => {
  const board = await createQuay("doomed");
  const ada = await open("ada", [board]);
  await ada.select("Aurora");

  await api("DELETE", `/v1/boards/${board}`);

  await expect(ada.pane()).toContainText("This board is gone");
  await expect(ada.page.getByRole("button", { name: "Book a call" })).toBeDisabled();
  await expect(ada.form.getByRole("button", { name: "Cancel call" })).toBeDisabled();
});

test("a server that freezes with its sockets open is left for another", async ({ open }) => {
  const board = await createQuay("frozen");
  const ada = await open("ada", [board]);

  await disturb("pause", await ada.server());
  await ada.shift("Aurora", 2);

  await ada.expectCaughtUp(board, 2);
  await expect(ada.alert).toHaveCount(0);
});

test("a server is killed in mid-edit: nothing is lost or doubled, and even a reload works", async ({
  open,
}) => {
  const board = await createQuay("killed", { servers: SERVERS });
  const tap = new SocketProxy();
  // Otherwise the edit would go to the sequencer, and s1 would die with no edit in progress.
  tap.reachable = ["s1"];
  const ada = await open("ada", [board], { prepare: tap.prepare });
  expect(await ada.server()).toBe("s1");
  await ada.page.evaluate(() => navigator.serviceWorker.ready);
  tap.deafTo = ["s1"];

  // s1 commits one edit and dies before answering. A second is queued, and a third is being
  // dragged.
  await ada.shift("Aurora", 2);
  await expectCall(board, "a", { start: hour(6) });
  await expect(ada.ship("Aurora")).toHaveAttribute("aria-busy", "true");
  await ada.shift("Aurora", 1);
  const { middle } = await ada.hull("Petrel");
  await ada.carry(middle, { ...middle, y: await ada.lane("B3") });
  tap.reachable = SERVERS;
  await disturb("kill", "s1");
  await ada.drop();

  await ada.expectCaughtUp(board, 4);
  await expectCall(board, "a", { start: hour(7) });
  await expectCall(board, "p", { berth: "B3" });
  await expect(ada.ship("Aurora")).toHaveAttribute("aria-busy", "false");
  await expect(ada.alert).toHaveCount(0);
  expect(await ada.server()).not.toBe("s1");

  await ada.page.reload();
  await edit(board, [{ op: "cancel", id: "p" }]);
  await ada.expectCaughtUp(board, 5);
});
