import { beforeEach, expect, test, vi } from "vitest";
import type { Client } from "../src/index.ts";
import { json } from "../src/models/json/index.ts";
import { ModelDisk, World } from "./support/world.ts";

let world: World;
let disk: ModelDisk;
let ines: Client;

beforeEach(async () => {
  world = new World();
  world.cluster.create("notes", json, []);
  disk = new ModelDisk(world);
  ines = await world.connect("ines", { store: disk.open() });
});

const append = (value: number) =>
  ines.edit({ board: "notes", ops: [{ op: "add", path: "/-", value }] });
const applied = () => world.cluster.board("notes").snapshot().state;

test("edits wait for a store that fails for a while, and say when they are stored", async () => {
  disk.fails = () => world.now < 5_000;
  world.cluster.fate = () => (world.now < 10_000 ? "lost" : "served");
  const edits = [append(1), append(2)];
  await world.run(4_000);
  expect(edits.map((edit) => edit.isStored)).toEqual([false, false]);
  const listener = vi.fn();
  ines.unanswered.subscribe(listener);

  await world.run(5_000);
  expect(edits.map((edit) => edit.isStored)).toEqual([true, true]);
  expect(listener).toHaveBeenCalled();
  await world.run(10_000);
  expect(applied()).toEqual([1, 2]);
});

test("an edit that can never be stored fails, and is not sent", async () => {
  disk.fails = () => true;
  const edit = append(1);
  await world.run(40_000);

  expect(edit.state).toMatchObject({ status: "failed", reason: "store" });
  expect(world.cluster.requests("edit")).toEqual([]);
});

test("a rejected edit is reported as that, and leaves the store before a newer one is tried", async () => {
  world.cluster.knowsFollows = false;
  disk.fails = (_, remove) => remove.length > 0 && world.now < 60_000;
  const doomed = ines.edit({ board: "notes", ops: [{ op: "remove", path: "/0" }] });
  append(1);
  await world.run(50_000);
  expect([doomed.state.status, applied()]).toEqual(["pending", []]);

  await world.run(20_000);
  expect([doomed.state.status, applied(), disk.edits.size]).toEqual(["rejected", [1], 0]);
});

test("one failed removal does not hold back `settled` for good", async () => {
  let failures = 1;
  disk.fails = (_, remove) => remove.length > 0 && failures-- > 0;
  for (const value of [1, 2, 3]) {
    append(value);
    await world.run(1_000);
  }

  expect(world.cluster.requests("edit").map((it) => it.settled)).toEqual([0, 1, 2]);
});
