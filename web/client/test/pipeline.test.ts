import fc from "fast-check";
import { expect, test } from "vitest";
import type { Options } from "../src/core/session.ts";
import type { Edit } from "../src/index.ts";
import { amend, berthPlan, type Call, type PlanOp } from "../src/models/berth-plan/index.ts";
import { type Fate, SERVERS } from "./support/model-cluster.ts";
import { assertProperty } from "./support/seeds.ts";
import { ModelDisk, World } from "./support/world.ts";

const SHIP = {
  id: "c",
  vessel: "",
  berth: "B",
  cranes: [],
  start: 0,
  end: 1e6,
  note: "",
  version: 0,
};
const DOOMED: PlanOp = { op: "cancel", id: "nobody" };
const setStart = (start: number): PlanOp => ({ op: "amend", id: "c", set: { start } });
const upTo = (count: number) => Array.from({ length: count }, (_, i) => i + 1);
const results = (edits: Edit[]) =>
  edits.map(({ state }) => ("reason" in state ? state.reason : state.status));

function harbour(seed = 1) {
  const world = new World(seed);
  const { cluster } = world;
  cluster.create("north", berthPlan, { berths: ["B"], cranes: [], calls: { c: SHIP } });
  cluster.orderMillis = () => 100;
  const starts = () =>
    cluster
      .board("north")
      .events.flatMap(({ ops }) => ops.map((op) => (op as { set: Call }).set.start));
  return { world, cluster, starts };
}

async function join(world: World, options: Partial<Options> = {}, model = berthPlan) {
  const client = await world.connect("ines", options);
  const board = client.open("north", model);
  await world.until(() => board.current().status.kind === "live");
  const ship = () => board.current().state.calls.get("c") as Call;
  const drag = (start: number) => board.edit(amend(ship(), { start }));
  const finish = () => world.until(() => client.unanswered.current().length === 0);
  return { client, board, ship, drag, finish };
}

test("a drag takes one round trip, though each step needs the version of the one before", async () => {
  const { world, cluster, starts } = harbour();
  const { drag } = await join(world, { store: new ModelDisk(world).open() });

  const steps = upTo(90).map(drag);
  await world.run(120);

  expect(new Set(results(steps))).toEqual(new Set(["confirmed"]));
  expect(starts()).toEqual(upTo(90));
  expect(cluster.requests("edit")).toHaveLength(90);
});

test("a queue is not sent again and again to a server that sheds some of it", async () => {
  const { world, cluster, starts } = harbour();
  let attempts = 0;
  cluster.fate = () => (++attempts % 8 === 0 ? "overloaded" : "served");
  const { drag, finish } = await join(world);

  upTo(100).map(drag);
  await finish();

  expect(starts()).toEqual(upTo(100));
  expect(attempts).toBeLessThan(400);
});

test("a server that does not know `follows` gets one edit at a time", async () => {
  const { world, cluster } = harbour();
  cluster.knowsFollows = false;
  const { drag } = await join(world);

  upTo(3).map(drag);
  await world.run(150);

  expect(cluster.requests("edit").map((it) => it.follows)).toEqual([undefined, undefined]);
});

test("a rejection takes with it only the edits that build on it", async () => {
  const { world, starts } = harbour();
  const { board, drag, finish } = await join(world);
  (await join(world)).drag(7);
  await world.run(10);

  const edits = [drag(1), drag(2), drag(3), board.edit(DOOMED), board.edit(setStart(4)), drag(5)];
  await finish();

  expect(results(edits).join()).toBe("changed,changed,changed,missing,confirmed,confirmed");
  expect(starts()).toEqual([7, 4, 5]);
});

test("an edit of too many bytes is not sent early, however few its characters", async () => {
  const { world, cluster } = harbour();
  const { board, drag, finish } = await join(world);
  const wide: PlanOp = { op: "amend", id: "c", set: { note: "港".repeat(1_000) } };

  const edits = [drag(1), board.edit(...upTo(100).map(() => wide)), board.edit(setStart(2))];
  await finish();

  expect(results(edits)).toEqual(["confirmed", "too_large", "confirmed"]);
  expect(cluster.requests("edit")).toHaveLength(2);
});

test("an edit whose rejection is forgotten is not tried again behind its successor", async () => {
  const { world, starts } = harbour();
  const disk = new ModelDisk(world);
  const { client, board } = await join(world, { store: disk.open() });
  // It is rejected now, but would fit after the second.
  board.edit(setStart(1.5e6));
  board.edit({ op: "amend", id: "c", set: { start: 1, end: 2e6 } });
  await world.run(50);
  client.close();
  await world.run(3_600_000);

  const next = await world.connect("ines", { store: disk.open() });
  const edits = [...next.unanswered.current()];
  await world.run(5_000);

  expect(edits.map((edit) => edit.state.status)).toEqual(["rejected", "confirmed"]);
  expect(starts()).toEqual([1]);
});

test("a drag that was in flight when a long outage began is applied after it", async () => {
  const { world, cluster, starts } = harbour();
  const { drag, finish } = await join(world);
  const north = cluster.board("north");
  cluster.fate = () => "lost";
  upTo(5).map(drag);
  await world.run(2);
  for (const server of SERVERS) cluster.set(server, "dead");
  await world.run(400_000);

  cluster.fate = () => "served";
  for (const n of upTo(20))
    north.apply({ subject: "omar", client: "x", n, board: "north", ops: [], with: [] });
  for (const server of SERVERS) cluster.set(server, "up");
  await finish();

  expect(starts()).toEqual(upTo(5));
  expect(cluster.requests("history").filter(({ after }) => after === 10)).toHaveLength(1);
});

test("the search for an expired move begins on each board at that board's own seq", async () => {
  const { world, cluster } = harbour();
  cluster.create("south", berthPlan, { berths: ["B"], cranes: [], calls: { c: SHIP } });
  const disk = new ModelDisk(world);
  const { client, drag, finish } = await join(world, { store: disk.open() });
  upTo(5).map(drag);
  await finish();
  client.edit(...["north", "south"].map((board) => ({ board, ops: [setStart(6)] })));
  await world.run(50);
  client.close();
  await world.run(3_600_000);

  const [move] = (await world.connect("ines", { store: disk.open() })).unanswered.current();
  await world.run(5_000);

  expect(move?.state).toEqual({ status: "confirmed", seqs: { north: 6, south: 1 } });
});

test("whatever befalls a drag, reloads included, every step applies once and in order", async () => {
  const fates: Fate[] = ["refused", "held", "late", "doubled", "lost", "unanswered"];
  const step = fc.constantFrom("drag", "drag", "drag", "drag", "doomed", "reload", 1, 5, 40);
  const story = [
    fc.integer(),
    fc.subarray(fates),
    fc.array(step, { maxLength: 60, size: "max" }),
  ] as const;
  const property = fc.asyncProperty(...story, async (seed, faults, steps) => {
    const { world, cluster, starts } = harbour(seed);
    cluster.fate = () => faults[Math.floor(world.random() * 30)] ?? "served";
    cluster.orderMillis = () => (world.random() < 0.1 ? 30 : 20);
    const disk = new ModelDisk(world);
    let user = await join(world, { store: disk.open() });
    let made = 0;

    for (const each of steps) {
      if (each === "drag") user.drag(++made);
      else if (each === "doomed") user.board.edit(DOOMED);
      else if (typeof each === "number") await world.run(each);
      else {
        await world.run(3); // For the store's first write of each edit.
        user.client.close();
        user = await join(world, { store: disk.open() });
        // Until then, the view cannot tell which of the stored steps its snapshot has.
        await user.finish();
      }
    }
    await user.finish();
    await world.run(6_000); // For the late copies.

    expect(starts()).toEqual(upTo(made));
    expect(user.board.current()).toMatchObject({ pending: [], mismatches: 0 });
    expect(disk.edits.size).toBe(0);
  });
  await assertProperty(property, { numRuns: Number(process.env.RUNS ?? 150) });
});

test("editLatest replaces an unsent edit, and guards the version that this one guarded", async () => {
  const { world, cluster, starts } = harbour();
  cluster.knowsFollows = false;
  const disk = new ModelDisk(world);
  const { client, board, ship, finish } = await join(world, { store: disk.open() });

  const edits = upTo(4).map((start) =>
    client.editLatest("c", () => board.part(amend(ship(), { start }))),
  );
  expect(board.current().pending).toHaveLength(2);
  await finish();
  await world.run(10);

  expect(results(edits)).toEqual(["confirmed", "replaced", "replaced", "confirmed"]);
  expect(starts()).toEqual([1, 4]);
  expect(disk.edits.size).toBe(0);
});

test("editLatest keeps an edit that is sent, or on which another builds", async () => {
  const { world, starts } = harbour();
  const { client, board, drag, finish } = await join(world);
  const latest = (start: number) => client.editLatest("c", () => board.part(setStart(start)));

  drag(1);
  latest(2);
  drag(3);
  latest(4);
  await world.run(10);
  latest(5);
  await finish();

  expect(starts()).toEqual(upTo(5));
});

test("a replaced edit is not stored again when the edit that it built on ends", async () => {
  const { world, cluster, starts } = harbour();
  const disk = new ModelDisk(world);
  const { client, board, ship, drag, finish } = await join(world, { store: disk.open() });
  const latest = (start: number) =>
    client.editLatest("c", () => board.part(amend(ship(), { start })));
  // The first edit's rejection does not arrive, so the watch shows the second before its turn.
  cluster.tamper = (it) => (it.status === "rejected" ? { ...it, status: "unknown" } : it);
  cluster.watchLagMillis = 100;
  board.edit(DOOMED);
  drag(1);
  await world.run(120);

  latest(2);
  await world.until(() => board.current().seq === 1);
  latest(3);
  cluster.tamper = (it) => it;
  await finish();
  await world.run(10);

  expect(starts()).toEqual([1, 3]);
  expect(disk.edits.size).toBe(0);
});

test("a board that is opened again does not show an applied edit as pending", async () => {
  const { world, cluster } = harbour();
  const { client, board, drag } = await join(world);
  cluster.tamper = (it) => (it.status === "rejected" ? { ...it, status: "unknown" } : it);
  const unanswered = board.edit(DOOMED);
  drag(1);
  await world.run(120);

  board.close();
  const again = client.open("north", berthPlan);
  await world.run(50);

  expect(again.current().pending.map(({ edit }) => edit.id)).toEqual([unanswered.id]);
});

test("a loop that reads the state after each edit checks each edit once", async () => {
  const { world } = harbour();
  let checks = 0;
  const { board, drag } = await join(world, {}, { ...berthPlan, isGuarded: () => ++checks > 0 });

  upTo(10).map(drag);
  const earlier = board.current();
  upTo(990).map(drag);

  expect(board.current().pending).toHaveLength(1_000);
  expect(earlier.pending).toHaveLength(10);
  expect(earlier.state.calls.get("c")?.start).toBe(10);
  expect(checks).toBe(1_000);
});
