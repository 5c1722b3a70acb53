import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import fc from "fast-check";
import jsonPatch, { type Operation } from "fast-json-patch";
import { describe, expect, test } from "vitest";
import type { Model } from "../src/index.ts";
import {
  berthPlan,
  book,
  type Plan,
  type PlanOp,
  reequip,
  withQuayGuard,
} from "../src/models/berth-plan/index.ts";
import { type Json, json, type PatchOp } from "../src/models/json/index.ts";
import { DOCUMENT, patches, planOps, QUAY } from "./support/arbitraries.ts";
import { assertProperty } from "./support/seeds.ts";

const planJson = (plan: Plan) => ({ ...plan, calls: Object.fromEntries(plan.calls) });

test.each([
  ["berth-plan", berthPlan],
  ["json", json],
])("the hashes of %s are those in docs/hashes.md", (app, model) => {
  const page = readFileSync(new URL("../../../docs/hashes.md", import.meta.url), "utf8");
  const section = page.split(/^## /m).find((text) => text.startsWith(`\`${app}\``)) ?? "";
  const vectors = [...section.matchAll(/^\| `(.*)` \| `([0-9a-f]{32})` \|$/gm)];
  expect(vectors.length).toBeGreaterThan(5);
  for (const [, state = "", hash] of vectors) {
    expect(model.load(JSON.parse(state)).hash(), state).toBe(hash);
  }
});

function laws<State, Op>(
  model: Model<State, Op>,
  init: unknown,
  edits: fc.Arbitrary<Op[]>,
  toJson: (state: State) => unknown,
  essence: (state: State) => unknown,
): void {
  const stories = fc.array(fc.tuple(edits, fc.boolean()), { maxLength: 60, size: "max" });
  const text = (state: State) => JSON.stringify(toJson(state));

  test("the running hash is that of the state, and no state that was handed out changes", async () => {
    await assertProperty(
      fc.property(stories, (story) => {
        const [judge, copy] = [model.load(init), model.load(init)];
        const handedOut: [State, string][] = [];
        for (const [seq, [ops, looks]] of story.entries()) {
          // Checking hands the state out too, so another copy does it.
          if (judge.check(ops)) continue;
          judge.apply(ops, seq);
          copy.apply(ops, seq);
          expect(copy.hash()).toBe(model.load(JSON.parse(text(judge.state()))).hash());
          if (looks) handedOut.push([copy.state(), text(copy.state())]);
        }
        for (const [state, asItWas] of handedOut) expect(text(state)).toBe(asItWas);
      }),
    );
  });

  test("undoing every edit, last first, passes back through every state", async () => {
    await assertProperty(
      fc.property(stories, (story) => {
        const copy = model.load(init);
        const stack = story.flatMap(([ops], seq) => {
          if (copy.check(ops)) return [];
          const entry = { before: copy.state(), inverse: copy.inverse(ops) };
          copy.apply(ops, seq);
          return entry;
        });
        for (const [index, { before, inverse }] of stack.reverse().entries()) {
          const ops = inverse(copy.state()) as Op[];
          expect(copy.check(ops)).toBeUndefined();
          copy.apply(ops, 100 + index);
          expect(essence(copy.state())).toEqual(essence(before));
        }
      }),
    );
  });
}

describe("a berth plan", () => {
  test("gives a reused name only to an edit with a guard", () => {
    const copy = berthPlan.load(QUAY);
    const booking = book({ id: "a", berth: "B2", start: 0, end: 1 });
    copy.apply(reequip(QUAY, QUAY, { berths: ["B2"], cranes: [] }), 1);

    expect(copy.state().reusedBerths).toEqual(["B2"]);
    expect(copy.hash()).toBe(berthPlan.load(planJson(copy.state())).hash());
    expect(copy.check([booking])).toMatchObject({ reason: "changed" });
    expect(copy.check(withQuayGuard(QUAY, [booking]))).toBeUndefined();
  });

  test("is renumbered by one operation", () => {
    const copy = berthPlan.load({ ...QUAY, berths: ["1", "2"] });
    const names = ["1", "2"];

    copy.apply([{ op: "equip", ifBerths: names, removeBerths: names, addBerths: ["2", "3"] }], 1);

    expect(copy.state()).toMatchObject({ berths: ["2", "3"], reusedBerths: ["2"] });
  });

  laws(berthPlan, QUAY, planOps, planJson, ({ berths, cranes, timeZone, calls }) => [
    berths,
    cranes,
    timeZone,
    new Set([...calls.values()].map((call) => ({ ...call, version: 0 }))),
  ]);

  test("is undone around the equipment that others have changed since", () => {
    const copy = berthPlan.load({ ...QUAY, berths: ["A", "B", "C"] });
    const own: PlanOp[] = [{ op: "equip", removeBerths: ["A"], addBerths: ["D"] }];
    const inverse = copy.inverse(own);
    copy.apply(own, 1);
    copy.apply([{ op: "equip", removeBerths: ["B"], addBerths: ["E"], addCranes: ["C3"] }], 2);

    copy.apply(inverse(copy.state()) as PlanOp[], 3);

    expect(copy.state()).toMatchObject({ berths: ["A", "C", "E"], cranes: ["C1", "C2", "C3"] });
  });
});

describe("a JSON document", () => {
  const same = (state: Json) => state;
  laws(json, DOCUMENT, patches(["a", "0", "1", "-", "~/", "__proto__"]), same, (state) =>
    json.load(structuredClone(state)).hash(),
  );

  test("is patched as fast-json-patch does it", async () => {
    await assertProperty(
      fc.property(
        fc.array(patches(["a", "b", "0", "1", "2"]), { maxLength: 60, size: "max" }),
        (story) => {
          const copy = json.load(DOCUMENT);
          let expected: unknown = DOCUMENT;
          for (const ops of story) {
            if (copy.check(ops)) continue;
            copy.apply(ops, 0);
            expected = structuredClone(ops).reduce(patchedByTheLibrary, expected);
          }
          expect(copy.state()).toEqual(expected);
        },
      ),
    );
  });

  test("gives every result in json-patch-test-suite", () => {
    type Case = { doc: Json; patch: PatchOp[]; expected?: Json; disabled?: boolean };
    const cases: Case[] = ["tests", "spec_tests"]
      .flatMap((name) => createRequire(import.meta.url)(`json-patch-test-suite/${name}.json`))
      .filter((it) => "expected" in it && !it.disabled);
    expect(cases.length).toBeGreaterThan(50);
    for (const { doc, patch, expected } of cases) {
      const copy = json.load(doc);
      copy.apply(patch, 1);
      expect(copy.state()).toEqual(expected);
    }
  });

  test("keeps every member of a wide object, whatever its name", () => {
    const names = ["__proto__", ...Array.from({ length: 200 }, (_, i) => `m${i}`)];
    const wide = (value: number) =>
      Object.fromEntries(names.map((name) => [name, name === "m7" ? value : 0]));
    const copy = json.load(wide(0));
    copy.apply([{ op: "replace", path: "/m7", value: 1 }], 1);
    expect(Object.entries(copy.state() ?? {})).toEqual(Object.entries(wide(1)));
    expect(copy.hash()).toBe(json.load(wide(1)).hash());
  });

  test("is not undone over another's change", () => {
    const copy = json.load({ title: "a" });
    const inverse = copy.inverse([{ op: "replace", path: "/title", value: "b" }]);
    expect(inverse({ title: "c" })).toMatchObject({ reason: "changed", hit: [{ id: "/title" }] });
  });
});

/**
 * RFC 6902 defines a `move` as a `remove` and then an `add`. The library looks at the destination
 * before it removes the source, and so throws on some lawful moves within an array.
 */
function patchedByTheLibrary(document: unknown, op: PatchOp): unknown {
  const apply = (ops: Operation[]) => jsonPatch.applyPatch(document, ops, false, false).newDocument;
  if (op.op !== "move" || op.from === op.path) return apply([op]);
  const value = structuredClone(jsonPatch.getValueByPointer(document, op.from));
  return apply([
    { op: "remove", path: op.from },
    { op: "add", path: op.path, value },
  ]);
}

test("a berth plan names the first crane that an edit removes from under a call, as the servers do", () => {
  const copy = berthPlan.load({ berths: ["B1"], cranes: ["C1", "C2"], calls: {} });
  const call = { id: "a", berth: "B1", cranes: ["C1", "C2"], start: 1, end: 2 };
  copy.apply([{ op: "book", call }], 1);

  const conflict = copy.check([{ op: "equip", removeCranes: ["C2", "C1"] }]);

  expect(conflict?.hit).toContainEqual({ kind: "crane", id: "C2" });
});

test("a berth plan undoes an edit that happens to add and remove one name twice", () => {
  const copy = berthPlan.load(berthPlan.empty);
  const op: PlanOp = { op: "equip", addBerths: ["B1"], removeBerths: ["B1"] };
  const inverse = copy.inverse([op, op]);
  copy.apply([op, op], 1);
  expect(inverse(copy.state())).toEqual([]);
});
