import { beforeEach, describe, expect, test } from "vitest";
import { json } from "../src/models/json/index.ts";
import { type ModelCluster, SERVERS } from "./support/model-cluster.ts";
import { World } from "./support/world.ts";

const APPEND = { op: "add", path: "/-", value: 1 } as const;

let world: World;
let cluster: ModelCluster;

beforeEach(() => {
  world = new World();
  cluster = world.cluster;
  cluster.create("notes", json, []);
});

async function openNotes() {
  const notes = (await world.connect("ines")).open("notes", json);
  await world.run(20);
  expect(notes.current().server?.name).toBe("s1");
  return notes;
}

/** The watch keeps the connection from ever being silent. */
async function runAmidEvents(millis: number): Promise<void> {
  for (let passed = 0; passed < millis; passed += 50) {
    cluster.pushSnapshots("notes");
    await world.run(50);
  }
}

test("a server that says that it is slow is left, by watches too", async () => {
  const notes = await openNotes();
  cluster.slow.add("s1");

  const edit = notes.edit(APPEND);
  await world.run(1_000);

  expect(edit.state).toEqual({ status: "confirmed", seqs: { notes: 1 } });
  expect(notes.current().server?.name).toMatch(/s[23]/);
});

describe("a server that talks but is slow to listen", () => {
  test("is left within a second, by edits and watches", async () => {
    const notes = await openNotes();
    cluster.inputMillis.s1 = 5_000;

    const edit = notes.edit(APPEND);
    await runAmidEvents(1_000);

    expect(edit.state).toEqual({ status: "confirmed", seqs: { notes: 1 } });
    expect(notes.current().server?.name).not.toBe("s1");
  });

  test("is kept while it says that it is only busy", async () => {
    const notes = await openNotes();
    cluster.busy.add("s1");
    notes.edit(APPEND);
    await world.run(50);
    cluster.inputMillis.s1 = 700;

    for (let i = 0; i < 10; i++) {
      notes.edit(APPEND);
      await runAmidEvents(400);
    }

    expect(new Set(cluster.requests("edit").map((edit) => edit.server))).toEqual(new Set(["s1"]));
  });

  test("is not confused with a board that is slow", async () => {
    const notes = await openNotes();
    cluster.orderMillis = () => 3_000;

    notes.edit(APPEND);
    await runAmidEvents(4_000);

    expect(cluster.requests("edit").map((edit) => edit.server)).toEqual(["s1"]);
  });

  test("is the only one that is left if all are like that", async () => {
    const notes = await openNotes();
    for (const server of SERVERS) cluster.inputMillis[server] = 600;

    const edit = notes.edit(APPEND);
    await runAmidEvents(6_000);

    expect(edit.state).toEqual({ status: "confirmed", seqs: { notes: 1 } });
    expect(cluster.requests("edit")).toHaveLength(2);
  });
});
