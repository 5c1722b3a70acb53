/** How edits are kept in IndexedDB. Tabs of different releases share these rows. */

import { type DBSchema, type IDBPDatabase, openDB, unwrap } from "idb";
import { withVersions } from "../core/local-edit.ts";
import type { Home, StoredEdit } from "../core/store.ts";
import { randomId } from "./environment.ts";

export interface Row extends StoredEdit {
  /** The client that has the edit now. */
  readonly shelf: string;
  readonly subject: string;
  /** When it was first stored, by the browser's clock. It only orders different clients' edits. */
  readonly savedAt: number;
  /** The edit's first shelf and id, which identify it. A row of an earlier release has none. */
  readonly origin?: string | undefined;
  /** The same as `shelf` if that client took the edit over. It then precedes the client's own. */
  readonly takenBy?: string | undefined;
  /** The URLs at which its client sought the cluster. A row of an earlier release has none. */
  readonly servers?: readonly string[];
}

/** A row's `subject` ends in this if a tab of an earlier release would misread it, and so must skip it. */
export const GUARDED = "\u0000guarded";

export function subjectOf({ subject }: Row): string {
  return subject.endsWith(GUARDED) ? subject.slice(0, -GUARDED.length) : subject;
}

export interface Schema extends DBSchema {
  edits: { key: [shelf: string, id: number]; value: Row; indexes: { savedAt: number } };
}

export function openDatabase(name: string): Promise<IDBPDatabase<Schema>> {
  return openDB<Schema>(name, 1, {
    upgrade(created) {
      const edits = created.createObjectStore("edits", { keyPath: ["shelf", "id"] });
      edits.createIndex("savedAt", "savedAt");
      (unwrap(created) as IDBDatabase).createObjectStore(randomId());
    },
    // Whoever deletes the database would otherwise wait for this tab to close.
    blocking: (_from, _to, event) => (event.target as IDBDatabase).close(),
  });
}

/** Tells a database from one that was made after its deletion, by an empty store's random name. */
export function identityOf(database: IDBPDatabase<Schema>): string {
  return [...database.objectStoreNames].join();
}

export function rangeOf(shelf: string, from = 0, through = Number.POSITIVE_INFINITY): IDBKeyRange {
  return IDBKeyRange.bound([shelf, from], [shelf, through]);
}

/** The shelf of the client that made the edit. */
export function makerOf({ origin, shelf }: Row): string {
  return origin?.split(" ")[0] ?? shelf;
}

/** The row's key, and the one that it had at first if it has been moved. */
export function keysOf({ shelf, id, origin }: Row): [shelf: string, id: number][] {
  const [maker = shelf, first] = origin?.split(" ") ?? [];
  return maker === shelf
    ? [[shelf, id]]
    : [
        [shelf, id],
        [maker, Number(first)],
      ];
}

/**
 * Whether a client takes the row. Until a server has told it its cluster, it goes by the URLs, and
 * compares the ids before it sends the edit. An edit that has met no cluster is meant for its URLs.
 */
export function belongsTo(home: Home | undefined, { cluster, servers }: Row): boolean {
  if (home?.cluster !== undefined && cluster !== undefined) return home.cluster === cluster;
  if (!home || !servers) return home?.cluster === undefined;
  return servers.some((url) => home.servers.includes(url));
}

/**
 * Puts several clients' edits in one sequence, the oldest first, in which each client's keep their
 * order. They get new ids, as do the provisional versions that refer to them.
 *
 * @param rows in the order of their keys
 */
export function merged(rows: readonly Row[], nextId: (former: number) => number): Row[] {
  const latest = new Map<string, number>();
  const rankOf = (row: Row) => (row.takenBy === row.shelf ? 0 : 1);
  const ordered = rows.toSorted((a, b) => rankOf(a) - rankOf(b));
  const timed = ordered.map((row) => {
    const savedAt = Math.max(latest.get(row.shelf) ?? 0, row.savedAt);
    latest.set(row.shelf, savedAt);
    return { ...row, savedAt };
  });
  const ids = new Map<string, number>();
  return timed
    .sort((a, b) => a.savedAt - b.savedAt)
    .map((row) => {
      // An edit that is gone gets an id too, so that what refers to it finds no other edit.
      const idOf = (former: number) => {
        const id = ids.get(`${row.shelf} ${former}`) ?? nextId(former);
        ids.set(`${row.shelf} ${former}`, id);
        return id;
      };
      const parts = row.parts.map((part) => ({
        ...part,
        ops: withVersions(part.ops, (id) => -idOf(id)),
      }));
      const undoes = row.undoes === undefined ? undefined : idOf(row.undoes);
      const [needs, unseen] = [row.needs?.map(idOf), row.unseen?.map(idOf)];
      return { ...row, parts, undoes, needs, unseen, id: idOf(row.id) };
    });
}
