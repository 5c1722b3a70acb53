import { beforeEach, describe, expect, test } from "vitest";
import type { Client, Edit } from "../src/index.ts";
import { amend, berthPlan, book, cancel } from "../src/models/berth-plan/index.ts";
import { json } from "../src/models/json/index.ts";
import type { ModelCluster } from "./support/model-cluster.ts";
import { ModelDisk, World } from "./support/world.ts";

const STAY = { berth: "B1", start: 0, end: 10 };
const AURORA = { id: "aurora", vessel: "", cranes: [], note: "", version: 0, ...STAY };

let world: World;
let cluster: ModelCluster;
let ines: Client;

beforeEach(async () => {
  world = new World();
  cluster = world.cluster;
  cluster.create("north", berthPlan, { berths: ["B1"], cranes: [], calls: { aurora: AURORA } });
  cluster.create("notes", json, {});
  ines = await world.connect("ines");
});

/** Applies a colleague's edit, of which no watch is told for now. */
function omarEdits(board: string, ...ops: unknown[]): void {
  const n = cluster.board(board).seq + 1;
  cluster.board(board).apply({ board, subject: "omar", client: "o", n, ops, with: [] });
}

async function outcomeOf(edit: Edit) {
  await world.until(() => edit.state.status !== "pending");
  return edit.state;
}

describe("undoing a pending edit", () => {
  test("changes nothing if that edit is rejected", async () => {
    const north = ines.open("north", berthPlan);
    await world.run(20);
    omarEdits("north", cancel(AURORA));

    const undoing = ines.undo(north.edit(cancel(AURORA)));

    expect(await outcomeOf(undoing)).toMatchObject({ status: "rejected", reason: "changed" });
    expect(cluster.board("north").seq).toBe(1);
  });

  test.each([
    ["rejected", 1],
    ["confirmed", 2],
  ])("is %s after a reload, as that edit is", async (status, seq) => {
    const disk = new ModelDisk(world);
    const before = await world.connect("ines", { store: disk.open() });
    const north = before.open("north", berthPlan);
    await world.run(20);
    if (status === "rejected") omarEdits("north", cancel(AURORA));
    cluster.fate = () => "refused";
    before.undo(north.edit(cancel(AURORA)));
    await world.run(20);
    before.close();

    cluster.fate = () => "served";
    const after = await world.connect("ines", { store: disk.open() });
    const restored = after.unanswered.current();
    await world.run(1_000);

    expect(restored.map((edit) => edit.state.status)).toEqual([status, status]);
    expect(cluster.board("north").seq).toBe(seq);
  });
});

describe("undoing an edit that was ordered just after a colleague's", () => {
  const title = (value: string) => ({ op: "add", path: "/title", value }) as const;

  test.each(["pending", "confirmed"])(
    "puts the colleague's value back, if it is %s",
    async (state) => {
      cluster.watchLagMillis = 1_000;
      const notes = ines.open("notes", json);
      await world.run(20);
      omarEdits("notes", title("Omar's"));
      const edit = notes.edit(title("mine"));
      if (state === "confirmed") await outcomeOf(edit);

      const undoing = ines.undo(edit);
      const redoing = ines.undo(undoing);
      const undoingAgain = ines.undo(redoing);

      expect(await outcomeOf(undoingAgain)).toMatchObject({ status: "confirmed" });
      const titles = [3, 4, 5].map((seq) => cluster.board("notes").snapshot(seq).state);
      expect(titles).toEqual([{ title: "Omar's" }, { title: "mine" }, { title: "Omar's" }]);
    },
  );

  test("keeps the colleague's note through a redo and another undo", async () => {
    const north = ines.open("north", berthPlan);
    await world.run(20);
    omarEdits("north", amend(AURORA, { note: "Two tugs" }));

    const edit = north.edit({ op: "amend", id: "aurora", set: { note: "mine" } });
    await outcomeOf(ines.undo(ines.undo(ines.undo(edit))));

    expect(north.current().state.calls.get("aurora")?.note).toBe("Two tugs");
  });

  test("keeps the colleague's note if a guarded edit follows one without a guard", async () => {
    const north = ines.open("north", berthPlan);
    await world.run(20);
    omarEdits("north", amend(AURORA, { note: "Two tugs" }));

    const first = north.edit({ op: "amend", id: "aurora", set: { end: 20 } });
    const second = north.edit(cancel({ ...AURORA, version: -first.id }));
    await outcomeOf(ines.undo(second));

    expect(north.current().state.calls.get("aurora")?.note).toBe("Two tugs");
  });

  test("is rejected if a pending edit without a guard hid the colleague's change", async () => {
    const north = ines.open("north", berthPlan);
    await world.run(20);
    const first = north.edit(amend(AURORA, { note: "mine" }));
    await world.run(20);
    omarEdits("north", { op: "amend", id: "aurora", set: { note: "Two tugs" } });

    north.edit({ op: "amend", id: "aurora", set: { end: 20 } });

    expect(await outcomeOf(ines.undo(first))).toMatchObject({ reason: "changed" });
  });

  test("books a cancelled call with the colleague's note", async () => {
    const north = ines.open("north", berthPlan);
    await world.run(20);
    omarEdits("north", amend(AURORA, { note: "Two tugs" }));

    await outcomeOf(ines.undo(north.edit({ op: "cancel", id: "aurora" })));

    expect(north.current().state.calls.get("aurora")?.note).toBe("Two tugs");
  });

  test.each([
    ["rejected", true, { title: "mine" }],
    ["confirmed", false, {}],
  ])("is %s after a reload, if that is %s", async (status, omarIsFirst, state) => {
    const disk = new ModelDisk(world);
    const before = await world.connect("ines", { store: disk.open() });
    const notes = before.open("notes", json);
    await world.run(20);
    cluster.fate = () => "refused";
    before.undo(notes.edit(title("mine")));
    await world.run(20);
    before.close();
    if (omarIsFirst) omarEdits("notes", title("Omar's"));

    cluster.fate = () => "served";
    const after = await world.connect("ines", { store: disk.open() });
    const restored = after.unanswered.current();
    await world.run(1_000);

    expect(restored.map((edit) => edit.state.status)).toEqual(["confirmed", status]);
    expect(cluster.board("notes").snapshot().state).toEqual(state);
  });
});

test("a board is not ready without an edit that was confirmed while its snapshot was on its way", async () => {
  await world.run(20);
  // The snapshot is from before the colleague's edit, and arrives after the confirmation.
  const old = cluster.board("notes").snapshot();
  const refusal = { type: "answer", status: "refused", reason: "catching_up", message: "" };
  let edit: Edit | undefined;
  cluster.tamper = (it) => {
    if (!("state" in it)) return it;
    return edit?.state.status === "confirmed" ? { ...it, ...old } : { ...refusal, ref: it.ref };
  };
  omarEdits("notes", { op: "add", path: "/a", value: {} });
  const notes = ines.open("notes", json);
  edit = notes.edit({ op: "add", path: "/a/b", value: 1 });
  const ready = notes.ready();
  await world.run(1_000);

  expect((await ready).state).toEqual({ a: { b: 1 } });
});

describe("a confirmed edit is in the state though the watch is behind", () => {
  beforeEach(() => {
    cluster.watchLagMillis = 1_000;
  });

  test("if it takes a berth that a colleague has just freed", async () => {
    const north = ines.open("north", berthPlan);
    await world.run(20);
    omarEdits("north", cancel(AURORA));

    expect(await outcomeOf(north.edit(book({ id: "mine", ...STAY })))).toHaveProperty("seqs");
    expect([...north.current().state.calls.keys()]).toEqual(["mine"]);
  });

  test("if it writes to an object that a colleague has just made", async () => {
    const notes = ines.open("notes", json);
    await world.run(20);
    omarEdits("notes", { op: "add", path: "/a", value: {} });

    await outcomeOf(notes.edit({ op: "add", path: "/a/b", value: 1 }));
    expect(notes.current().state).toEqual({ a: { b: 1 } });
  });

  test("and stays while the watch passes a state in which it does not fit", async () => {
    const north = ines.open("north", berthPlan);
    await world.run(20);
    omarEdits("north", amend(AURORA, { end: 30 }));
    omarEdits("north", { op: "cancel", id: "aurora" });
    // The watch gets only the first of those edits.
    cluster.tamper = (it) => (it.type === "edit" && it.seq !== 1 ? { type: "nothing" } : it);

    await outcomeOf(north.edit(book({ id: "mine", berth: "B1", start: 20, end: 30 })));
    await world.run(1_000);

    expect(north.current().seq).toBe(1);
    expect([...north.current().state.calls.keys()]).toContain("mine");
  });
});

test("an edit that is too large fails unsent, and the next one is applied", async () => {
  const add = (value: unknown) => ({ board: "notes", ops: [{ op: "add", path: "/a", value }] });
  const edits = [ines.edit(add("x".repeat(9_000_000))), ines.edit(add(1))];
  await world.run(100);

  expect(edits.map((edit) => edit.state)).toMatchObject([{ reason: "too_large" }, { seqs: {} }]);
  expect(cluster.requests("edit")).toHaveLength(1);
});

test("a request begins with its `ref`, which a server repeats even if it cannot parse the rest", async () => {
  ines.edit({ board: "notes", ops: [] });
  await world.run(100);

  expect(new Set(cluster.received.map((it) => Object.keys(it)[0]))).toEqual(new Set(["ref"]));
});

test("a board that was missing is opened and edited once it has been made", async () => {
  const missing = ines.open("fresh", json);
  await world.run(50);
  cluster.create("fresh", json, {});

  const made = ines.open("fresh", json);
  await world.run(50);
  expect(missing.edit().state).toMatchObject({ reason: "read_only" });
  missing.close();
  const edit = made.edit({ op: "add", path: "/a", value: 1 });

  expect(made.current()).toMatchObject({ status: { kind: "live" }, state: { a: 1 } });
  expect(await outcomeOf(edit)).toMatchObject({ status: "confirmed" });
});

test("a member that a patch's operation does not use is ignored", async () => {
  cluster.create("list", json, []);
  const list = ines.open("list", json);
  await world.run(50);

  const ops = [{ op: "add", path: "/-", value: 1, from: null }];
  (await world.connect("omar")).edit({ board: "list", ops });
  await world.run(100);

  expect(list.current()).toMatchObject({ state: [1], mismatches: 0 });
});
