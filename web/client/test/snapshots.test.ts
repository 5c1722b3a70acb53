import { beforeEach, expect, test } from "vitest";
import type { Board } from "../src/index.ts";
import { type Json, json, type PatchOp } from "../src/models/json/index.ts";
import { ModelDisk, World } from "./support/world.ts";

type Notes = Board<Json, PatchOp>;

let world: World;

beforeEach(() => {
  world = new World();
  for (const id of ["notes", "other"]) world.cluster.create(id, json, { text: "" });
  world.cluster.orderMillis = () => 150;
});

const textOf = (notes: Notes) => (notes.current().state as { text: string }).text;
const typing = (notes: Notes, key: string): PatchOp => ({
  op: "replace",
  path: "/text",
  value: textOf(notes) + key,
});

function omarEdits(): void {
  const ops = [{ op: "add", path: "/his", value: 1 }];
  world.cluster
    .board("notes")
    .apply({ board: "notes", subject: "omar", client: "o", n: 1, ops, with: [] });
}

test("a field keeps its pending keys through a snapshot, and stays writable", async () => {
  const notes = (await world.connect("ines")).open("notes", json);
  await world.run(50);

  for (const key of "buy milk today") {
    expect(notes.current().readOnly).toBe(false);
    notes.edit(typing(notes, key));
    if (key === "m") {
      omarEdits();
      world.cluster.pushSnapshots("notes");
    }
    await world.run(1);
  }
  await world.run(1_000);

  expect(notes.current().agreed).toEqual({ text: "buy milk today", his: 1 });
});

test.each([1, 2])(
  "after a reload a board is live only with its pending keys, if history begins at %d",
  async (oldestSeq) => {
    const disk = new ModelDisk(world);
    const before = await world.connect("ines", { store: disk.open() });
    const first = before.open("notes", json);
    await world.run(50);
    world.cluster.fate = () => "lost";
    for (const key of "milk") first.edit(typing(first, key));
    await world.run(20);
    before.close();
    await world.run(20);
    omarEdits();
    world.cluster.board("notes").oldestSeq = oldestSeq;
    world.cluster.fate = () => "served";

    const notes = (await world.connect("ines", { store: disk.open() })).open("notes", json);
    const ready = notes.ready();
    await world.until(() => !notes.current().readOnly);

    expect(textOf(notes)).toBe("milk");
    expect((await ready).state).toEqual({ text: "milk", his: 1 });
  },
);

test("a move that waits for another board does not keep a snapshot from being shown", async () => {
  const ines = await world.connect("ines");
  const notes = ines.open("notes", json);
  await world.run(50);
  world.cluster.fate = () => "refused";
  ines.edit(notes.part(typing(notes, "x")), { board: "other", ops: [] });
  await world.run(20);

  omarEdits();
  world.cluster.pushSnapshots("notes");
  await world.run(100);

  expect(notes.current()).toMatchObject({ readOnly: false, state: { text: "x", his: 1 } });
});
