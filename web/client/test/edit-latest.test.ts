import { beforeEach, describe, expect, test } from "vitest";
import type { Client, Edit, Model } from "../src/index.ts";
import { amend, berthPlan, type Call, type PlanOp } from "../src/models/berth-plan/index.ts";
import { json, type PatchOp } from "../src/models/json/index.ts";
import { ModelDisk, World } from "./support/world.ts";

const call = (id: string, start: number): Call => ({
  id,
  vessel: "",
  berth: "B",
  cranes: [],
  start,
  end: start + 10,
  note: "",
  version: 0,
});
const place = (id: string, start: number): PlanOp => ({
  op: "amend",
  id,
  set: { start, end: start + 10 },
});
const note = (id: string, text: string): PlanOp => ({ op: "amend", id, set: { note: text } });
const set = (path: string, value: number): PatchOp => ({ op: "add", path, value });

let world: World;
let disk: ModelDisk;
let ines: Client;

beforeEach(async () => {
  world = new World();
  const calls = { a: call("a", 0), b: call("b", 100) };
  world.cluster.create("quay", berthPlan, { berths: ["B"], cranes: [], calls });
  world.cluster.create("notes", json, { list: ["a", "b", "c", "d"] });
  world.cluster.create("other", json, {});
  world.cluster.orderMillis = () => 100;
  disk = new ModelDisk(world);
  ines = await world.connect("ines", { store: disk.open() });
});

/** Opens a board, whose next edits wait in the client behind a move. */
async function openBehindMove<State, Op>(id: string, model: Model<State, Op>) {
  const board = ines.open(id, model);
  await world.run(50);
  ines.edit(board.part(), { board: "other", ops: [] });
  const latest = (key: string, op: Op) => ines.editLatest(key, () => board.part(op));
  return { board, latest };
}

async function resultsOf(...edits: Edit[]) {
  await world.until(() => ines.unanswered.current().length === 0);
  return edits.map(({ state }) => ("reason" in state ? state.reason : state.status)).join();
}

describe("an edit is kept", () => {
  test("if a later patch uses the indexes that it made", async () => {
    const { board, latest } = await openBehindMove("notes", json);
    const pathOf = (item: string) =>
      `/list/${(board.current().state as { list: string[] }).list.indexOf(item)}`;

    latest("a", { op: "move", from: pathOf("a"), path: "/list/2" });
    board.edit({ op: "remove", path: pathOf("c") });
    ines.editLatest("a", () => board.part({ op: "move", from: pathOf("a"), path: "/list/-" }));
    await resultsOf();

    expect(world.cluster.board("notes").snapshot().state).toEqual({ list: ["b", "d", "a"] });
  });

  test("if a later one takes the berth that it has freed", async () => {
    const { latest } = await openBehindMove("quay", berthPlan);
    const edits = [
      latest("a", place("a", 20)),
      latest("b", place("b", 0)),
      latest("a", place("a", 30)),
    ];
    expect(await resultsOf(...edits)).toBe("confirmed,confirmed,confirmed");
  });

  test("if a later one follows, and the model cannot tell whether that builds on it", async () => {
    const { latest } = await openBehindMove("notes", { ...json, relianceOf: undefined });
    const edits = [latest("x", set("/x", 1)), latest("y", set("/y", 1)), latest("x", set("/x", 2))];
    expect(await resultsOf(...edits)).toBe("confirmed,confirmed,confirmed");
  });

  test("if an edit without a key follows on a board that is not open", async () => {
    const { board, latest } = await openBehindMove("notes", json);
    board.close();
    const edits = [
      latest("x", set("/list/0", 1)),
      ines.edit(board.part({ op: "remove", path: "/list/1" })),
      latest("x", set("/x", 2)),
    ];
    expect(await resultsOf(...edits)).toBe("confirmed,confirmed,confirmed");
  });

  test("if the edit that was to replace it cannot be made", async () => {
    const { board, latest } = await openBehindMove("notes", json);
    const edit = latest("x", set("/x", 1));

    expect(() => ines.editLatest("x", () => [board.part(), board.part()])).toThrow("once");

    expect(board.current().state).toMatchObject({ x: 1 });
    expect(await resultsOf(edit)).toBe("confirmed");
  });
});

describe("one edit is left for each key", () => {
  const ONE_EACH = "replaced,replaced,confirmed,confirmed";

  test.each([true, false])("of a document that is open: %s", async (isOpen) => {
    const { board, latest } = await openBehindMove("notes", json);
    if (!isOpen) board.close();
    const edits = [1, 2].flatMap((n) => ["/x", "/xy"].map((path) => latest(path, set(path, n))));
    expect(await resultsOf(...edits)).toBe(ONE_EACH);
  });

  test("of ships that are not in each other's way", async () => {
    const { latest } = await openBehindMove("quay", berthPlan);
    const edits = [1, 2].flatMap((n) => [
      latest("a", place("a", n)),
      latest("b", place("b", 100 + n)),
    ]);
    expect(await resultsOf(...edits)).toBe(ONE_EACH);
  });
});

test("a step that was sent behind a rejected one is not replaced, and no edit overtakes", async () => {
  const quay = ines.open("quay", berthPlan);
  await world.run(50);
  const truth = world.cluster.board("quay");
  truth.apply({
    board: "quay",
    subject: "omar",
    client: "o",
    n: 1,
    ops: [note("a", "his")],
    with: [],
  });
  world.cluster.fate = ({ n }) => (n === 2 ? "held" : "served");
  world.cluster.tamper = (it) => (it.reason === "held" ? { ...it, retryAfterMs: 500 } : it);
  const drag = (start: number) =>
    ines.editLatest("drag", () =>
      quay.part(amend(quay.current().state.calls.get("a") as Call, { start })),
    );

  const rejected = drag(1);
  quay.edit(note("b", "first"));
  quay.edit(note("b", "second"));
  drag(2);
  void rejected.outcome.then(() => drag(3));
  await resultsOf();

  expect(truth.snapshot().state).toMatchObject({ calls: { b: { note: "second" } } });
});

test("members of an object are independent, though their names are numbers", async () => {
  const { latest } = await openBehindMove("notes", json);
  const edits = [1, 2].flatMap((n) => ["7", "8"].map((key) => latest(key, set(`/${key}`, n))));

  expect(await resultsOf(...edits)).toBe("replaced,replaced,confirmed,confirmed");
});

test("one write to the store exchanges an edit for the one that replaces it", async () => {
  const { latest } = await openBehindMove("notes", json);
  const former = latest("x", set("/x", 1));
  const putWithRemoval: number[] = [];
  disk.fails = (put, remove) => {
    if (remove.includes(former.id)) putWithRemoval.push(...put.map(({ id }) => id));
    return false;
  };

  const next = latest("x", set("/x", 2));
  await resultsOf();

  expect(putWithRemoval).toEqual([next.id]);
});

describe("a patch that counts on a pending insertion", () => {
  const listOnBoard = () =>
    (world.cluster.board("notes").snapshot().state as { list: unknown[] }).list;

  async function removeBehindInsertion(isRejected: boolean, reloads: boolean) {
    const { board } = await openBehindMove("notes", json);
    board.edit({ op: "test", path: "/list/3", value: "d" }, set("/list/0", 1));
    board.edit({ op: "remove", path: "/list/1" });
    if (isRejected) {
      const omar = await world.connect("omar");
      omar.edit({ board: "notes", ops: [{ op: "remove", path: "/list/3" }] });
    }
    await world.run(30);
    if (reloads) {
      ines.close();
      await world.connect("ines", { store: disk.open() });
    }
    await world.until(() => disk.edits.size === 0);
  }

  test.each([false, true])("is applied after it (reload: %s)", async (reloads) => {
    await removeBehindInsertion(false, reloads);
    expect(listOnBoard()).toEqual([1, "b", "c", "d"]);
  });

  test.each([false, true])(
    "removes no other element if that is rejected (reload: %s)",
    async (reloads) => {
      await removeBehindInsertion(true, reloads);
      expect(listOnBoard()).toEqual(["a", "b", "c"]);
    },
  );
});

test("a reload does not send a replaced edit, although its removal has failed", async () => {
  const { latest } = await openBehindMove("notes", json);
  disk.fails = (_, remove) => remove.length > 0;
  latest("x", set("/list/-", 1));
  latest("x", set("/list/-", 2));
  await world.run(10);
  ines.close();

  const next = await world.connect("ines", { store: disk.open() });

  const withKey = next.unanswered.current().filter((edit) => edit.parts.length === 1);
  expect(withKey).toHaveLength(1);
});
