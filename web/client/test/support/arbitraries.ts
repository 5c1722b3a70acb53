/** Generators for property tests. They use few names, so that operations often conflict. */

import fc from "fast-check";
import { type PlanOp, reequip, withQuayGuard } from "../../src/models/berth-plan/index.ts";
import { type Json, type PatchOp, pointer } from "../../src/models/json/index.ts";

export const QUAY = { berths: ["B1", "B2"], cranes: ["C1", "C2"], calls: {} };

const id = fc.constantFrom("a", "b", "c", "Göteborg 🚢", "__proto__");
const berth = fc.constantFrom("B1", "B2", "B1", "B2", "B3");
const crane = fc.constantFrom("C1", "C2", "C1", "C2", "C3");
const fields = {
  berth,
  start: fc.integer({ min: -4, max: 6 }),
  end: fc.integer({ min: 2, max: 12 }),
  cranes: fc.uniqueArray(crane, { maxLength: 2 }),
  vessel: fc.string({ unit: "binary", maxLength: 8 }),
  note: fc.string({ unit: "binary", maxLength: 400, size: "max" }),
  fields: fc.dictionary(id, fc.string({ unit: "binary", maxLength: 8 }), { maxKeys: 3 }),
};
const ifVersion = fc.option(fc.nat(6), { nil: undefined, freq: 2 });
const names = (name: fc.Arbitrary<string>) =>
  fc.oneof(fc.constant([]), fc.constant([]), fc.tuple(name));

const booking = fc.record({
  op: fc.constant("book"),
  call: fc.record({ id, ...fields }, { requiredKeys: ["id", "berth", "start", "end"] }),
});
const amendment = fc.record({
  op: fc.constant("amend"),
  id,
  set: fc.record(fields, { requiredKeys: [] }),
});

export const planOps: fc.Arbitrary<PlanOp[]> = fc.array(
  fc.oneof(
    booking,
    booking,
    amendment,
    amendment,
    fc.record({ op: fc.constant("cancel"), id, ifVersion }),
    fc.record({
      op: fc.constant("equip"),
      addBerths: names(berth),
      removeBerths: names(berth),
      addCranes: names(crane),
      removeCranes: names(crane),
      timeZone: fc.constantFrom(undefined, undefined, "", "UTC", "Asia/Singapore"),
    }),
    fc.record(
      {
        op: fc.constant("equip"),
        ifBerths: fc.shuffledSubarray(QUAY.berths, { minLength: 1 }),
        ifCranes: fc.shuffledSubarray(QUAY.cranes, { minLength: 1 }),
        ifTimeZone: fc.constantFrom("", "UTC"),
      },
      { requiredKeys: ["op"] },
    ),
  ),
  { minLength: 1, maxLength: 2 },
);

const quay = fc.record({
  berths: fc.shuffledSubarray(QUAY.berths, { minLength: 2 }),
  cranes: fc.shuffledSubarray(QUAY.cranes, { minLength: 1 }),
});
const reused = fc.record({ berths: fc.subarray(QUAY.berths), cranes: fc.subarray(["C1"]) });

/** Renumberings, among edits of calls with and without guards. The lists are often guessed right. */
export const renumberingOps: fc.Arbitrary<PlanOp[]> = fc.oneof(
  fc
    .tuple(quay, quay, reused)
    .map((lists) => reequip(...lists))
    .filter((ops) => ops.length > 0),
  fc.tuple(fc.oneof(booking, amendment)),
  fc.tuple(quay, fc.oneof(booking, amendment)).map(([seen, op]) => withQuayGuard(seen, [op])),
  fc.tuple(fc.record({ op: fc.constant("cancel"), id })),
);

export const DOCUMENT = { a: [1, { a: "x" }, [2, 3]], b: { a: [], b: null } };

export function patches(steps: readonly string[]): fc.Arbitrary<PatchOp[]> {
  const step = fc.constantFrom(...steps);
  const path = fc
    .tuple(fc.constantFrom("a", "b"), fc.array(step, { maxLength: 2 }))
    .map(([first, rest]) => pointer(first, ...rest));
  const scalar = fc.constantFrom<Json>(null, true, 0, 1, 0.1, -1.5e300, "", "é🚢");
  const value = fc.oneof(
    scalar,
    fc.array(scalar, { maxLength: 4 }),
    fc.record({ a: fc.array(scalar, { maxLength: 4 }) }),
  );
  const op = fc.oneof(
    fc.record({ op: fc.constantFrom("add", "add", "replace", "test"), path, value }),
    fc.record({ op: fc.constantFrom("move", "copy"), from: path, path }).filter(isWellFormed),
    fc.record({ op: fc.constant("remove"), path }),
  );
  return fc.array(op, { minLength: 1, maxLength: 2 }).map((ops) => JSON.parse(JSON.stringify(ops)));
}

function isWellFormed({ op, from, path }: { op: string; from: string; path: string }): boolean {
  return op !== "move" || !path.startsWith(`${from}/`);
}
