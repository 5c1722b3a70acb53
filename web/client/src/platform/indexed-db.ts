import { type DBSchema, type IDBPDatabase, openDB } from "idb";
import type { Store, StoredEdit } from "../core/store.ts";
import { randomId } from "./environment.ts";

/** Edits that a closed tab left behind are deleted after this long. */
const KEEP_MILLIS = 7 * 24 * 3_600_000;

interface Schema extends DBSchema {
  edits: {
    key: [shelf: string, id: number];
    value: StoredEdit & { shelf: string; savedAt: number };
    indexes: { savedAt: number };
  };
}

/**
 * Keeps a tab's unanswered edits across a reload.
 *
 * All tabs share the database, so each client has its own key prefix (`shelf`), which the tab keeps in
 * session storage. The next client moves the edits to a new prefix. If the next client runs in
 * a duplicate of the tab, the first client is still alive; it finds that its edits are gone, and
 * does not send them.
 */
export function indexedDbStore(
  name = "tessera",
  tab: Pick<Storage, "getItem" | "setItem"> = sessionStorage,
): Store {
  const shelf = randomId();
  const shelved = new Set<number>();
  let database: IDBPDatabase<Schema>;

  return {
    async load(subject) {
      database = await openDB<Schema>(name, 1, {
        upgrade(created) {
          const edits = created.createObjectStore("edits", { keyPath: ["shelf", "id"] });
          edits.createIndex("savedAt", "savedAt");
        },
      });
      // The tab records both prefixes during the move, in case it is reloaded in the middle.
      const key = `${name} ${subject}`;
      const earlier: string[] = JSON.parse(tab.getItem(key) ?? "[]");
      tab.setItem(key, JSON.stringify([shelf, ...earlier]));

      const { store, done } = database.transaction("edits", "readwrite");
      const stale = IDBKeyRange.upperBound(Date.now() - KEEP_MILLIS);
      for (const old of await store.index("savedAt").getAllKeys(stale)) await store.delete(old);
      let edits: Schema["edits"]["value"][] = [];
      for (const old of earlier) {
        const range = IDBKeyRange.bound([old, 0], [old, Number.POSITIVE_INFINITY]);
        edits = await store.getAll(range);
        await store.delete(range);
        if (edits.length > 0) break;
      }
      await Promise.all([...edits.map((edit) => store.put({ ...edit, shelf })), done]);

      tab.setItem(key, JSON.stringify([shelf]));
      for (const edit of edits) shelved.add(edit.id);
      return edits.map(({ id, parts, name }) => ({ id, parts, name }));
    },

    async write(put, remove) {
      // The write must be durable. If a power cut lost the name, the edit could be sent under
      // another.
      const { store, done } = database.transaction("edits", "readwrite", { durability: "strict" });
      const touched = [...put.map((edit) => edit.id), ...remove];
      const found = await Promise.all(touched.map((id) => store.getKey([shelf, id])));
      if (touched.some((id, i) => shelved.has(id) && found[i] === undefined)) {
        throw new Error("another tab has taken over this edit");
      }
      await Promise.all([
        ...put.map((edit) => store.put({ ...edit, shelf, savedAt: Date.now() })),
        ...remove.map((id) => store.delete([shelf, id])),
        done,
      ]);
      for (const edit of put) shelved.add(edit.id);
      for (const id of remove) shelved.delete(id);
    },
  };
}
