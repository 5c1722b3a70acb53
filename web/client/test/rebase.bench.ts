/** One second of a busy board: a snapshot of 2,000 calls and 2,000 edits, under 5 pending ones. */

import { bench, describe } from "vitest";
import { LocalEdit } from "../src/core/local-edit.ts";
import { Replica } from "../src/core/replica.ts";
import type { Model } from "../src/index.ts";
import { berthPlan } from "../src/models/berth-plan/index.ts";
import { json } from "../src/models/json/index.ts";

const SIZE = 2_000;
const numbers = Array.from({ length: SIZE }, (_, i) => i);
const calls = Object.fromEntries(
  numbers.map((i) => {
    const stay = { start: 10 * i, end: 10 * i + 5, note: "", version: 0 };
    return [`c${i}`, { id: `c${i}`, vessel: `Vessel ${i}`, berth: "B", cranes: ["C"], ...stay }];
  }),
);

function oneSecond<State, Op>(
  model: Model<State, Op>,
  state: unknown,
  op: (i: number) => Op,
): void {
  const server = model.load(state);
  const snapshot = { seq: 0, hash: server.hash(), view: 1, state, pending: [] };
  const frames = numbers.map((i) => {
    server.apply([op(i)], i + 1);
    return JSON.stringify({ seq: i + 1, hash: server.hash(), subject: "omar", ops: [op(i)] });
  });
  for (const looks of [0, 60, SIZE]) {
    const run = () => {
      const replica = new Replica("north", model);
      replica.onSnapshot(snapshot);
      for (let id = 1; id <= 5; id++) {
        replica.onLocalChange(new LocalEdit({ id, parts: [{ board: "north", ops: [op(id)] }] }));
      }
      for (const [i, frame] of frames.entries()) {
        replica.onEdit(JSON.parse(frame), undefined);
        if ((i * looks) % SIZE < looks) replica.rebased().shown.state();
      }
      if (replica.mismatches > 0) throw new Error("the hashes differ");
    };
    bench(`looked at ${looks} times`, run, { warmupIterations: 1, iterations: 3 });
  }
}

describe("a berth plan", () =>
  oneSecond(berthPlan, { berths: ["B"], cranes: ["C"], calls }, (i) => ({
    op: "amend" as const,
    id: `c${i}`,
    set: { note: `${i}` },
  })));

describe("the same as a JSON document", () =>
  oneSecond(json, { calls }, (i) => ({
    op: "replace" as const,
    path: `/calls/c${i}/note`,
    value: `${i}`,
  })));
