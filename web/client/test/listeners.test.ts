import { expect, test } from "vitest";
import { berthPlan, book } from "../src/models/berth-plan/index.ts";
import { QUAY } from "./support/arbitraries.ts";
import { World } from "./support/world.ts";

test("a listener that throws is reported, and its next view has the edit that it failed on", async () => {
  const world = new World();
  const reported: unknown[] = [];
  world.report = (error) => reported.push(error);
  world.cluster.create("north", berthPlan, QUAY);
  const [ines, omar] = [await world.connect("ines"), await world.connect("omar")];
  const board = ines.open("north", berthPlan);
  await world.run(100);
  const stored: number[] = [];
  board.subscribe(() => {
    const { seq, recent } = board.current();
    if (seq === 2) throw new Error("the disk is full");
    stored.push(...recent.map((edit) => edit.seq).filter((each) => each > (stored.at(-1) ?? 0)));
  });
  const seenByAnother = new Set<number>();
  board.subscribe(() => seenByAnother.add(board.current().seq));

  for (const n of [1, 2, 3, 4]) {
    omar.edit({ board: "north", ops: [book({ id: `c${n}`, berth: "B1", start: n, end: n + 1 })] });
    await world.run(100);
  }

  expect(reported).toEqual([new Error("the disk is full")]);
  expect(stored).toEqual([1, 2, 3, 4]);
  expect([...seenByAnother]).toEqual([1, 2, 3, 4]);
});
