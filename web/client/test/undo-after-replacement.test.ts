/** An undo does not change another thing that has since taken an id, a name or a path. */

import { describe, expect, test } from "vitest";
import type { Model } from "../src/core/model.ts";
import { Replacements } from "../src/core/replacements.ts";
import { berthPlan, book, type PlanOp, reequip } from "../src/models/berth-plan/index.ts";
import { type Json, json, type PatchOp } from "../src/models/json/index.ts";
import { World } from "./support/world.ts";

async function opened<State, Op>(model: Model<State, Op>, init: unknown) {
  const world = new World();
  world.cluster.create("north", model, init);
  const client = await world.connect("ines");
  const board = client.open("north", model);
  await world.run(20);
  return { world, client, board };
}

/** Returns how the undo ends if a colleague's edit follows the edit, and is seen in time or not. */
async function undoAfter<State, Op>(
  model: Model<State, Op>,
  init: unknown,
  mine: Op,
  theirs: Op[],
  isSeen = true,
) {
  const { world, client, board } = await opened(model, init);
  const edit = board.edit(mine);
  await world.run(100);
  if (isSeen) {
    const omars = (await world.connect("omar")).edit({ board: "north", ops: theirs });
    await world.run(200);
    expect(omars.state.status).toBe("confirmed");
  } else {
    const name = { board: "north", subject: "omar", client: "o", n: 1 };
    world.cluster.board("north").apply({ ...name, ops: theirs, with: [] });
  }
  const undo = client.undo(edit);
  await world.run(100);
  return undo.state.status;
}

/** Returns how the undo ends after several edits of a colleague, all of which are seen in time. */
async function undoAfterAll<State, Op>(
  model: Model<State, Op>,
  init: unknown,
  mine: Op[],
  theirs: Op[][],
) {
  const { world, client, board } = await opened(model, init);
  const edit = board.edit(...mine);
  await world.run(100);
  const omar = await world.connect("omar");
  for (const ops of theirs) {
    const omars = omar.edit({ board: "north", ops });
    await world.run(200);
    expect(omars.state.status).toBe("confirmed");
  }
  const undo = client.undo(edit);
  await world.run(100);
  return undo.state.status;
}

const add = (path: string, value: Json): PatchOp => ({ op: "add", path, value });
const remove = (path: string): PatchOp => ({ op: "remove", path });
const move = (from: string, path: string): PatchOp => ({ op: "move", from, path });

describe("in a JSON document", () => {
  const ships = { B1: { ship: "Aurora", cleared: false }, B2: { ship: "Borealis", cleared: true } };
  const clear = add("/B1/cleared", true);
  const swap = [move("/B1", "/spare"), move("/B2", "/B1"), move("/spare", "/B2")];

  test.each<[Json, PatchOp, PatchOp[]]>([
    [ships, clear, swap],
    [
      { B1: { ship: "A", customs: {} }, B2: { ship: "B", customs: { ok: 1 } } },
      add("/B1/customs/ok", 1),
      swap,
    ],
    [{ job: { ship: "A" } }, add("/job/crane", 1), [add("/job", { ship: "B", crane: 1 })]],
    [{ job: { ship: "A", crane: 1 } }, remove("/job/crane"), [add("/job", { ship: "B" })]],
    [{ jobs: ["A", "B"] }, remove("/jobs/1"), [add("/jobs/1", "B")]],
    [{ jobs: ["A", "B"] }, remove("/jobs/0"), [add("/jobs/-", "A")]],
  ])("%j is rejected after %j and a colleague's %j, seen or not", async (init, mine, theirs) => {
    expect(await undoAfter(json, init, mine, theirs)).toBe("rejected");
    expect(await undoAfter(json, init, mine, theirs, false)).toBe("rejected");
  });

  const card = { task: "lash" };
  const [members, lists] = [
    { todo: { k7: card }, done: {} },
    { todo: ["first", card], done: [] },
  ];

  test.each<[string, Json, string, PatchOp, PatchOp]>([
    ["rejected", members, "/todo/k7", add("/todo/k7", card), move("/todo/k7", "/done/k7")],
    ["rejected", lists, "/todo/1", add("/todo/-", card), move("/todo/1", "/done/0")],
    ["rejected", lists, "/todo/1", add("/todo/1", card), add("/todo/1/by", "Omar")],
    ["rejected", [members], "/0/todo/k7", add("/0/todo/k7", card), move("/0/todo/k7", "/1")],
    ["rejected", [lists], "/0/todo/1", add("/0/todo/-", card), move("/0/todo/1", "/1")],
    ["rejected", { ...lists, card }, "/todo/1", move("/card", "/todo/-"), remove("/todo/1")],
    ["confirmed", { ...lists, other: {} }, "/todo/1", move("/other", "/todo/-"), remove("/todo/1")],
    ["confirmed", members, "/todo/k7", add("/todo/k8", card), move("/todo/k8", "/done/k8")],
    ["confirmed", lists, "/todo/1", add("/todo/1", "other"), move("/todo/1", "/done/0")],
  ])("it is %s in %j after the removal of %s, %j and %j", async (end, init, path, back, on) => {
    expect(await undoAfterAll(json, init, [remove(path)], [[back], [on]])).toBe(end);
  });

  test("it is accepted after a colleague's change to another member", async () => {
    expect(await undoAfter(json, ships, clear, [add("/B1/pilot", "Omar")])).toBe("confirmed");
  });

  test.each([0, 100])("own edits are undone and redone in a row, %i ms apart", async (pause) => {
    const { world, client, board } = await opened(json, ships);
    const edits = [board.edit(clear), board.edit(...swap)];
    await world.run(100);
    const states = [];
    for (let round = 0; round < 3; round++) {
      for (const edit of edits.splice(0).reverse()) {
        edits.push(client.undo(edit));
        await world.run(pause);
      }
      await world.run(500);
      states.push(board.current().state);
    }
    expect(edits.map(({ state }) => state.status)).toEqual(["confirmed", "confirmed"]);
    expect(states).toEqual([ships, { B1: ships.B2, B2: { ...ships.B1, cleared: true } }, ships]);
  });

  test.each<[PatchOp, PatchOp]>([
    [remove("/a"), add("/a", 2)],
    [add("/a", 2), add("/a", 3)],
  ])("%j and %j are undone and redone before any answer", async (first, second) => {
    const { world, client, board } = await opened(json, { a: 1 });
    const edits = [board.edit(first), board.edit(second)];
    for (const index of [1, 0, 3, 2])
      edits.push(...edits.slice(index, index + 1).map((edit) => client.undo(edit)));
    await world.run(1_000);
    expect(new Set(edits.map(({ state }) => state.status))).toEqual(new Set(["confirmed"]));
  });

  test("an own swap that was not undone rejects it too", async () => {
    const { world, client, board } = await opened(json, ships);
    const edit = board.edit(clear);
    board.edit(...swap);
    await world.run(100);
    expect(client.undo(edit).state.status).toBe("rejected");
  });

  test("if the edits between are unknown, the object must be unchanged", () => {
    const inverse = json.load(ships).inverse([clear]);
    const unknown = () => undefined;
    expect(inverse({ B1: ships.B2 }, unknown)).toMatchObject({ reason: "changed" });
    expect(inverse({ B1: { ship: "Aurora", cleared: true } }, unknown)).toBeInstanceOf(Array);
  });
});

describe("in a berth plan", () => {
  const quay = { berths: ["B1", "B2", "B3"], cranes: [] };
  const stay = { id: "c1", start: 0, end: 9, cranes: [], note: "", version: 0 };
  const plan = { ...quay, calls: { c1: { ...stay, vessel: "Aurora", berth: "B2" } } };
  const drag: PlanOp = { op: "amend", id: "c1", set: { berth: "B1" } };
  const cancel: PlanOp = { op: "cancel", id: "c1" };
  const other = { ...stay, vessel: "Borealis", berth: "B1" };
  const swapOf = (...berths: string[]) => reequip(quay, quay, { berths, cranes: [] });

  test.each<[string, PlanOp, PlanOp[]]>([
    ["rejected", drag, [cancel, book(other)]],
    ["rejected", cancel, [book(other), cancel]],
    ["rejected", drag, swapOf("B2", "B3")],
    ["rejected", cancel, swapOf("B2", "B3")],
    ["confirmed", cancel, swapOf("B1", "B3")],
    ["confirmed", drag, [{ op: "amend", id: "c1", set: { note: "Omar's" } }]],
  ])("it is %s after %j and a colleague's %j", async (end, mine, theirs) => {
    expect(await undoAfter(berthPlan, plan, mine, theirs)).toBe(end);
  });

  const relist = (...lists: string[][]) =>
    lists
      .slice(1)
      .map((berths, i) => reequip({ berths: lists[i] ?? [], cranes: [] }, { berths, cranes: [] }));

  test.each<[string, PlanOp[], PlanOp[][]]>([
    ["rejected", [cancel], relist(quay.berths, ["B1", "B9", "B3"], ["B1", "B9", "B2"])],
    ["rejected", [drag], relist(quay.berths, ["B1", "B3"], ["B1", "B3", "B2"])],
    [
      "rejected",
      [cancel, ...relist(quay.berths, ["B1", "B3"]).flat()],
      relist(["B1", "B3"], ["B1", "B2"]),
    ],
    [
      "rejected",
      relist(quay.berths, ["B1", "B2", "B3", "B4"]).flat(),
      relist(["B1", "B2", "B3", "B4"], ["B1", "B2", "B3", "B5"], ["B1", "B2", "B4", "B5"]),
    ],
    [
      "confirmed",
      relist(quay.berths, ["B1", "B2", "B3", "B4"]).flat(),
      relist(["B1", "B2", "B3", "B4"], ["B0", "B2", "B3", "B4"]),
    ],
    ["confirmed", [cancel], relist(quay.berths, ["B9", "B2", "B3"], ["B1", "B2", "B9"])],
  ])("it is %s after %j and a renumbering in the saves %j", async (end, mine, theirs) => {
    expect(await undoAfterAll(berthPlan, plan, mine, theirs)).toBe(end);
  });

  test("it is rejected while an own edit that rebooks the id is still pending", async () => {
    const { world, client, board } = await opened(berthPlan, plan);
    const edit = board.edit(drag);
    await world.run(100);
    board.edit(cancel, book(other));
    expect(client.undo(edit).state.status).toBe("rejected");
  });

  test("and after an undo of a later edit that is bound to be rejected", async () => {
    const { world, client, board } = await opened(berthPlan, plan);
    const edits = [board.edit(drag), board.edit(cancel)];
    await world.run(100);
    (await world.connect("omar")).edit({ board: "north", ops: [book(other)] });
    await world.run(200);
    const undos = edits.reverse().map((edit) => client.undo(edit));
    await world.run(100);
    expect(undos.map(({ state }) => state.status)).toEqual(["rejected", "rejected"]);
  });

  test.each<[PlanOp, unknown]>([
    [drag, { ...quay, calls: { c1: other } }],
    [cancel, { ...quay, berths: ["B1", "B2"], calls: {} }],
  ])("if the edits between are unknown, %j is not undone on %j", (mine, later) => {
    const inverse = berthPlan.load(plan).inverse([mine]);
    const now = berthPlan.load(later).state();
    expect(inverse(now, () => undefined)).toMatchObject({ reason: "changed" });
  });
});

test("the edits that a snapshot skips, or that are no longer kept, are unknown", () => {
  const replacements = new Replacements();
  replacements.onGap(5);
  replacements.onEdit(6, ["a"], undefined);
  expect([4, 5].map((seq) => replacements.since(seq)("b"))).toEqual([undefined, false]);

  for (let seq = 7; seq < 50_000; seq++) replacements.onEdit(seq, ["b"], undefined);
  expect([5, 49_000].map((seq) => replacements.since(seq)("a"))).toEqual([undefined, false]);
});
