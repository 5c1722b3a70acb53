import "fake-indexeddb/auto";
import { beforeEach, expect, test } from "vitest";
import type { Home } from "../src/core/store.ts";
import { indexedDbStore } from "../src/index.ts";
import { openDatabase } from "../src/platform/edit-rows.ts";

const edit = (id: number) => ({ id, parts: [{ board: "north", ops: [id] }] });

let database = 0;
const running = new Set<string>();
beforeEach(() => {
  database++;
  running.clear();
});

async function load(session: Map<string, string>, subject = "ines", home?: Home) {
  const store = indexedDbStore(
    `test${database}`,
    {
      getItem: (key) => session.get(key) ?? null,
      setItem: (key, value) => session.set(key, value),
    },
    { register: async (shelf) => void running.add(shelf), running: async () => running },
  );
  return { store, edits: await store.load(subject, home) };
}

test("a tab's edits outlast any number of reloads, and are no other tab's or user's", async () => {
  const tab = new Map<string, string>();
  const { store } = await load(tab);
  const named = { ...edit(2), name: { client: "c", n: 1, at: 5, after: [0] } };
  await Promise.all([
    store.write([edit(1), edit(2), edit(3)], []),
    store.write([named], [1]),
    store.write([], [3]),
  ]);

  expect((await load(new Map())).edits).toEqual([]);
  expect((await load(tab, "omar")).edits).toEqual([]);
  await load(tab);
  expect((await load(tab)).edits).toEqual([named]);
});

test("a duplicated tab takes over the edits, and the first may go on with new ones only", async () => {
  const tab = new Map<string, string>();
  const { store } = await load(tab);
  await store.write([edit(1)], []);

  expect((await load(new Map(tab))).edits).toEqual([edit(1)]);
  await expect(store.write([edit(1)], [])).rejects.toThrow("taken over");
  await expect(store.write([], [1])).rejects.toThrow("taken over");
  await store.write([edit(2)], []);
  // Whoever sends the second must send the first before it.
  expect((await load(tab)).edits).toEqual([edit(1), edit(2)]);
});

test("one new tab takes over the edits of all closed ones, and each still follows its own", async () => {
  const after = (id: number, earlier: number) => ({
    id,
    parts: [{ board: "north", ops: [{ ifVersion: -earlier }] }],
    undoes: earlier,
    guesses: { north: 7 },
  });
  const tabs = [await load(new Map()), await load(new Map())];
  for (const { store } of tabs) await store.write([edit(1), after(2, 1)], []);
  running.clear();

  expect((await load(new Map(), "omar")).edits).toEqual([]);
  expect((await load(new Map())).edits).toEqual([
    edit(1),
    after(2, 1),
    { ...edit(1), id: 3 },
    after(4, 3),
  ]);
  expect((await load(new Map())).edits).toEqual([]);
});

// Such a row names neither its cluster nor its servers.
test("an edit that an earlier release stored goes to no other cluster", async () => {
  const tab = new Map<string, string>();
  const { store } = await load(tab);
  await store.write([edit(1)], []);

  const other = await load(tab, "ines", { servers: ["http://other"], cluster: "other" });

  expect(other.edits).toEqual([]);
});

test("a tab that would drop an ifSeq finds neither that edit nor the later ones", async () => {
  const tab = new Map<string, string>();
  const guarded = { id: 2, parts: [{ board: "north", ops: [], ifSeq: 7 }] };
  await (await load(tab)).store.write([edit(1), guarded, edit(3)], []);

  const rows = await (await openDatabase(`test${database}`)).getAll("edits");

  expect(rows.filter((row) => row.subject === "ines").map((row) => row.id)).toEqual([1]);
  expect((await load(tab)).edits).toMatchObject([edit(1), guarded, edit(3)]);
});
