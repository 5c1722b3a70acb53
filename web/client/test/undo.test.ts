/** An undo never changes what a colleague wrote. `models.test.ts` shows that it works undisturbed. */

import fc from "fast-check";
import { describe, expect, test } from "vitest";
import type { Copy } from "../src/core/model.ts";
import { berthPlan, type PlanOp, reequip } from "../src/models/berth-plan/index.ts";
import { type Json, json, type PatchOp } from "../src/models/json/index.ts";
import { assertProperty } from "./support/seeds.ts";
import { World } from "./support/world.ts";

/**
 * Returns the state after an edit, a colleague's edits and the undo, unless the undo is rejected.
 * The `unseen` edit is ordered before the undo too, but after the undo was worked out.
 */
function undone<State, Op>(copy: Copy<State, Op>, mine: Op[], seen: Op[], unseen: Op[] = []) {
  const inverse = copy.inverse(mine);
  copy.apply(mine, 1);
  copy.apply(seen, 2);
  const undo = inverse(copy.state());
  copy.apply(unseen, 3);
  if (!Array.isArray(undo) || copy.check(undo)) return undefined;
  copy.apply(undo, 4);
  return copy.state();
}

describe("undoing an edit of a JSON document", () => {
  const add = (path: string, value: Json): PatchOp => ({ op: "add", path, value });
  const replace = (path: string, value: Json): PatchOp => ({ op: "replace", path, value });
  const remove = (path: string): PatchOp => ({ op: "remove", path });

  test.each<[Json, PatchOp, PatchOp]>([
    [[{ id: "x", done: false }], replace("/0/done", true), add("/0", { id: "y", done: true })],
    [[{ id: "x" }, { id: "y", crane: "C1" }], add("/0/crane", "C1"), remove("/0")],
    [[false, false], replace("/0", true), add("/0", true)],
    [["a", "b", "c"], remove("/1"), add("/0", "first")],
    [{ draft: "mine" }, { op: "move", from: "/draft", path: "/final" }, add("/draft", "Omar's")],
    [{ title: "old" }, remove("/title"), add("/title", "Omar's")],
    [{ a: { 0: 1 } }, remove("/a/0"), replace("/a", [])],
  ])("%j is rejected after %j and a colleague's %j, seen or not", (init, mine, theirs) => {
    expect(undone(json.load(init), [mine], [theirs])).toBeUndefined();
    expect(undone(json.load(init), [mine], [], [theirs])).toBeUndefined();
  });

  test("keeps a colleague's changes to other elements and members", () => {
    const copy = json.load({ title: "old", todo: [{ done: false }, { id: "y" }] });
    const mine = [replace("/todo/0/done", true), remove("/title")];
    const theirs = [add("/todo/1/done", true), add("/todo/-", "more"), add("/by", "Omar")];

    expect(undone(copy, mine, theirs)).toEqual({
      title: "old",
      by: "Omar",
      todo: [{ done: false }, { id: "y", done: true }, "more"],
    });
  });

  test("changes only the task that the edit changed, and nothing that a colleague wrote", async () => {
    type Task = { id: string; done?: Json };
    const index = fc.nat(3);
    const value = fc.boolean();
    const edits = (id: string) =>
      fc.oneof(
        fc.tuple(index, value).map(([i, done]) => add(`/${i}/done`, done)),
        index.map((i) => remove(`/${i}/done`)),
        index.map((i) => remove(`/${i}`)),
        fc.tuple(index, value).map(([i, done]) => add(`/${i}`, { id, done })),
        fc
          .tuple(index, index)
          .map(([i, j]): PatchOp => ({ op: "move", from: `/${i}`, path: `/${j}` })),
      );
    const theirs = (id: string) => fc.array(edits(id), { maxLength: 1 });
    const tasks = fc
      .tuple(value, value, value)
      .map((all) => all.map((done, i) => ({ id: `${i}`, done })));
    await assertProperty(
      fc.property(
        tasks,
        edits("mine"),
        theirs("seen"),
        theirs("unseen"),
        (init, mine, seen, unseen) => {
          const judge = json.load(init);
          const [before, after, , now] = [[], [mine], seen, unseen].map((ops) => {
            fc.pre(!judge.check(ops));
            judge.apply(ops, 0);
            return judge.state();
          });
          const result = undone(json.load(init), [mine], seen, unseen);
          if (seen.length + unseen.length === 0) expect(result).toEqual(init);
          if (result === undefined) return;
          for (const id of ["0", "1", "2", "mine", "seen", "unseen"]) {
            const task = (state: Json | undefined) => (state as Task[]).find((it) => it.id === id);
            const isAsLeft = JSON.stringify(task(now)) === JSON.stringify(task(after));
            expect(task(result)).toEqual(task(isAsLeft ? before : now));
          }
        },
      ),
      { numRuns: 5_000 },
    );
  });

  describe("in a large document", () => {
    const text = (length: number) => "x".repeat(length);
    const tasks = (length: number) =>
      Array.from({ length }, (_, id) => ({ id, text: text(1_000) }));
    const nested = (depth: number): Json => (depth === 0 ? 0 : [nested(depth - 1)]);
    const move: PatchOp = { op: "move", from: "/draft", path: "/final" };
    const [tick, insert] = [add("/0/done", true), add("/0", { id: "Omar's", done: true })];
    const [untitle, retitle] = [remove("/title"), add("/title", "Omar's")];

    test.each<[string, string, Json, PatchOp, PatchOp[]]>([
      ["confirmed", "a large value is moved", { draft: text(67_000) }, move, []],
      [
        "test_failed",
        "its place is then taken",
        { draft: text(67_000) },
        move,
        [add("/draft", "Omar's")],
      ],
      ["confirmed", "the array can just be tested", tasks(240), tick, []],
      ["test_failed", "that array is then shifted", tasks(240), tick, [insert]],
      ["too_large", "the array cannot be tested", tasks(300), tick, [insert]],
      [
        "too_large",
        "the object cannot be tested",
        { title: "old", text: text(300_000) },
        untitle,
        [retitle],
      ],
      [
        "too_large",
        "the object is too deep to test",
        { title: "old", deep: nested(58) },
        untitle,
        [retitle],
      ],
    ])("ends as %s if %s", async (end, _, init, mine, unseen) => {
      const world = new World();
      world.cluster.create("notes", json, init);
      const client = await world.connect("ines");
      const notes = client.open("notes", json);
      await world.run(20);
      const edit = notes.edit(mine);
      await world.run(100);
      const name = { board: "notes", subject: "omar", client: "o", n: 1 };
      if (unseen.length > 0) world.cluster.board("notes").apply({ ...name, ops: unseen, with: [] });
      const undo = client.undo(edit);
      await world.run(100);
      expect("reason" in undo.state ? undo.state.reason : undo.state.status).toBe(end);
    });
  });
});

describe("undoing a change to the cranes", () => {
  const quay = (cranes: readonly string[]) => ({ berths: [], cranes });
  function cranesAfter(before: string[], after: string[], now: string[]) {
    const copy = berthPlan.load({ ...quay(before), calls: {} });
    return undone(copy, reequip(quay(before), quay(after)), reequip(quay(after), quay(now)))
      ?.cranes;
  }

  test.each([
    ["123", "1234", "2134", "213"],
    ["123", "1234", "B234", "B23"],
    ["123", "13", "B3", "B23"],
    ["123", "1B3", "1NB3", "1N23"],
    ["123", "213", "2134", "1234"],
    ["123", "213", "231", undefined],
    ["123", "B23", "H23", undefined],
    ["123", "B23", "23B", undefined],
  ])("from %s to %s, which a colleague has made %s, gives %s", (before, after, now, result) => {
    expect(cranesAfter([...before], [...after], [...now])?.join("")).toBe(result);
  });

  test("is rejected if a colleague's new order is ordered just before it", () => {
    const [before, after, now] = [quay([..."123"]), quay([..."B23"]), quay([..."B32"])];
    const copy = berthPlan.load({ ...before, calls: {} });
    expect(undone(copy, reequip(before, after), [], reequip(after, now))).toBeUndefined();
  });

  test("or to the time zone, is rejected if a colleague's zone is ordered just before it", () => {
    const zone = (timeZone: string) => [{ op: "equip", timeZone } as const];
    const copy = berthPlan.load(berthPlan.empty);
    expect(undone(copy, zone("UTC"), [], zone("Asia/Singapore"))).toBeUndefined();
  });

  test("keeps every crane and every order that a colleague chose, and takes back the rest", async () => {
    const names = [..."abcde"];
    const list = fc.oneof(fc.subarray(names), fc.shuffledSubarray(names));
    /** Whether a crane is there, and which of two comes first, if both are. */
    const facts = [
      ...names.map((name) => (cranes: readonly string[]) => cranes.includes(name)),
      ...names.flatMap((a) =>
        names.map(
          (b) => (cranes: readonly string[]) =>
            cranes.includes(a) && cranes.includes(b)
              ? cranes.indexOf(a) < cranes.indexOf(b)
              : undefined,
        ),
      ),
    ];
    await assertProperty(
      fc.property(list, list, list, (before, after, now) => {
        expect(cranesAfter(before, after, after)).toEqual(before);
        const result = cranesAfter(before, after, now);
        if (result === undefined) return;
        for (const fact of facts) {
          if (fact(result) === undefined || fact(now) === undefined) continue;
          expect(fact(result)).toBe(fact(fact(now) === fact(after) ? before : now));
        }
      }),
      { numRuns: 5_000 },
    );
  });
});

describe("undoing an edit of two plans after a colleague's note", () => {
  const quay = { berths: ["B1"], cranes: [], calls: {} };
  const aurora = { id: "a", vessel: "Aurora", berth: "B1", start: 0, end: 10 };

  /** Returns each plan's part of the undo of an edit that cancels Aurora, and does this elsewhere. */
  function parts(booking: PlanOp[]) {
    const [from, to] = [berthPlan.load(quay), berthPlan.load(quay)];
    const leaving: PlanOp[] = [{ op: "cancel", id: "a" }];
    from.apply([{ op: "book", call: aurora }], 1);
    const [back, away] = [from.inverse(leaving), to.inverse(booking)];
    from.apply(leaving, 2);
    to.apply(booking, 1);
    to.apply([{ op: "amend", id: "a", set: { note: "Late" } }], 2);
    return [
      back(from.state(), undefined, { ops: booking, now: to.state() }),
      away(to.state(), undefined, { ops: leaving, now: from.state() }),
    ];
  }

  test("a ship that was moved returns with the note", () => {
    const [back, away] = parts([{ op: "book", call: aurora }]);

    expect(back).toContainEqual({ op: "book", call: expect.objectContaining({ note: "Late" }) });
    expect(away).toEqual([{ op: "cancel", id: "a", ifVersion: 2 }]);
  });

  test.each<[string, PlanOp[]]>([
    ["another ship", [{ op: "book", call: { ...aurora, vessel: "Petrel" } }]],
    [
      "a booking with a further change",
      [
        { op: "book", call: aurora },
        { op: "amend", id: "a", set: { end: 11 } },
      ],
    ],
  ])("the note on %s is not dropped", (_, booking) => {
    expect(parts(booking)).toContainEqual(expect.objectContaining({ reason: "changed" }));
  });
});
