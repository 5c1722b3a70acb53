import { type DBSchema, type IDBPDatabase, openDB } from "idb";
import { withVersions } from "../core/local-edit.ts";
import type { Store, StoredEdit } from "../core/store.ts";
import { randomId } from "./environment.ts";

/** Edits that no client has taken over are deleted after this long. */
const KEEP_MILLIS = 7 * 24 * 3_600_000;

type Row = StoredEdit & { shelf: string; subject: string; savedAt: number };

interface Schema extends DBSchema {
  edits: { key: [shelf: string, id: number]; value: Row; indexes: { savedAt: number } };
}

/** Tells which clients are still running. */
export interface Liveness {
  /** Marks a client as running until its tab is closed. */
  register(shelf: string): Promise<void>;
  running(): Promise<ReadonlySet<string | undefined>>;
}

/** Browsers have locks only on HTTPS and `localhost`. Without them every other tab looks closed. */
const WEB_LOCKS: Liveness = {
  async register(shelf) {
    const locks = globalThis.navigator?.locks;
    if (locks === undefined) return;
    await new Promise((held, failed) => {
      locks.request(shelf, () => new Promise(() => held(undefined))).catch(failed);
    });
  },
  async running() {
    const state = await globalThis.navigator?.locks?.query();
    return new Set(state?.held?.map((lock) => lock.name));
  },
};

/**
 * Keeps unanswered edits across a reload, and after their tab is closed.
 *
 * All tabs share the database, so each client has its own key prefix (`shelf`). A new client moves
 * to its own prefix the edits of its subject's clients that no longer run. It also moves those of
 * its tab's previous client, which session storage names, since that client's lock may outlast a
 * reload by a moment. Taking edits from a client that does still run, as a duplicated tab does, is
 * safe: that client finds that they are gone, and does not send them.
 */
export function indexedDbStore(
  name = "tessera",
  tab: Pick<Storage, "getItem" | "setItem"> = sessionStorage,
  liveness = WEB_LOCKS,
): Store {
  const shelf = randomId();
  const shelved = new Set<number>();
  let database: IDBPDatabase<Schema>;
  let owner: string;

  return {
    async load(subject) {
      owner = subject;
      database = await openDB<Schema>(name, 1, {
        upgrade(created) {
          const edits = created.createObjectStore("edits", { keyPath: ["shelf", "id"] });
          edits.createIndex("savedAt", "savedAt");
        },
      });
      await liveness.register(shelf);
      const running = await liveness.running();
      // The tab records both prefixes during the move, in case it is reloaded in the middle.
      const key = `${name} ${subject}`;
      const earlier: string[] = JSON.parse(tab.getItem(key) ?? "[]");
      tab.setItem(key, JSON.stringify([shelf, ...earlier]));

      const { store, done } = database.transaction("edits", "readwrite");
      const stale = IDBKeyRange.upperBound(Date.now() - KEEP_MILLIS);
      for (const old of await store.index("savedAt").getAllKeys(stale)) await store.delete(old);
      const left = (await store.index("savedAt").getAll()).filter(
        (row) =>
          earlier.includes(row.shelf) || (row.subject === subject && !running.has(row.shelf)),
      );
      const edits = renumbered(left);
      await Promise.all([
        ...left.map((row) => store.delete([row.shelf, row.id])),
        ...edits.map((row) => store.put({ ...row, shelf, subject })),
        done,
      ]);

      tab.setItem(key, JSON.stringify([shelf]));
      for (const edit of edits) shelved.add(edit.id);
      return edits.map(({ id, parts, name, undoes, guesses }) => ({
        id,
        parts,
        name,
        undoes,
        guesses,
      }));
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
        ...put.map((edit) => store.put({ ...edit, shelf, subject: owner, savedAt: Date.now() })),
        ...remove.map((id) => store.delete([shelf, id])),
        done,
      ]);
      for (const edit of put) shelved.add(edit.id);
      for (const id of remove) shelved.delete(id);
    },
  };
}

/**
 * Puts several clients' edits in one sequence, client by client. Each client counted its ids from
 * 1, so they are shifted, together with the provisional versions that refer to them.
 */
function renumbered(rows: readonly Row[]): Row[] {
  const merged: Row[] = [];
  for (const shelf of new Set(rows.map((row) => row.shelf))) {
    const shift = merged.at(-1)?.id ?? 0;
    for (const row of rows.filter((each) => each.shelf === shelf).sort((a, b) => a.id - b.id)) {
      const parts = row.parts.map(({ board, ops }) => ({
        board,
        ops: withVersions(ops, (id) => -(id + shift)),
      }));
      const undoes = row.undoes === undefined ? undefined : row.undoes + shift;
      merged.push({ ...row, id: row.id + shift, parts, undoes });
    }
  }
  return merged;
}
