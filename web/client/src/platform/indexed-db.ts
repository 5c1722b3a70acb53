import type { IDBPDatabase, IDBPObjectStore } from "idb";
import { type Home, type Name, type Store, type StoredEdit, TakenOver } from "../core/store.ts";
import {
  belongsTo,
  GUARDED,
  identityOf,
  keysOf,
  makerOf,
  merged,
  openDatabase,
  type Row,
  rangeOf,
  type Schema,
  subjectOf,
} from "./edit-rows.ts";
import { randomId } from "./environment.ts";
import { BROWSER_LIVENESS, type Liveness, type Takeover } from "./liveness.ts";

type Tab = Pick<Storage, "getItem" | "setItem">;
type Rows<Mode extends IDBTransactionMode> = IDBPObjectStore<Schema, ["edits"], "edits", Mode>;

interface Write {
  readonly put: readonly StoredEdit[];
  readonly remove: readonly number[];
}

/** This page's stores that are writing their last edits. The next client waits for those. */
const closing = new Set<Promise<unknown>>();

/**
 * Keeps unanswered edits across a reload, and after their tab is closed. Any number of clients may
 * be given the same store, whatever their subjects and clusters.
 */
export function indexedDbStore(
  name = "tessera",
  tab: Tab = sessionStorage,
  liveness = BROWSER_LIVENESS,
): Store {
  return new Shelf(name, tab, liveness);
}

/**
 * One client's part of the database that all tabs share, which is a prefix of its keys.
 *
 * A client moves to its own shelf the edits of its subject and cluster whose clients no longer run.
 * It is safe to be wrong about that: a client that still runs finds its edits gone, does not send
 * them, and holds back its newer ones until they have left the database.
 */
class Shelf implements Store {
  readonly #id = randomId();
  readonly #name: string;
  readonly #tab: Tab;
  readonly #liveness: Liveness;
  /** The edits that this client has put on its shelf, and the database in which it did so. */
  readonly #shelved = new Map<
    number,
    Pick<Row, "savedAt" | "origin" | "takenBy"> & { database: string }
  >();
  /** Where the edits that this client has taken over were made, and where they were last. */
  readonly #sources = new Map<number, Takeover["from"][]>();
  /** The edits that another client has said it has, which holds even if the database is deleted. */
  readonly #surrendered = new Set<number>();
  /** The origins of the edits that this client has given back. */
  readonly #givenBack = new Set<string | undefined>();
  readonly #listeners: ((id: number, name: Name) => void)[] = [];
  #subject: string | undefined;
  #home: Home | undefined;
  #database: IDBPDatabase<Schema> | undefined;
  /** The end of the last job. Jobs run one at a time, in order. */
  #idle: Promise<unknown> = Promise.resolve();
  /** The writes that wait for the next transaction, which gives an error for each that it refuses. */
  #batch: { writes: Write[]; refusals: Promise<Map<Write, Error>> } | undefined;
  /** Whether it has had an edit with `ifSeq`. The later ones must not pass that. */
  #isGuarded = false;
  #isClosed = false;

  constructor(name: string, tab: Tab, liveness: Liveness) {
    this.#name = name;
    this.#tab = tab;
    this.#liveness = liveness;
  }

  /** Unlike the rest, this is not copied into `{ ...store, write }`, whose `write` it would skip. */
  forClient(): Store {
    return new Shelf(this.#name, this.#tab, this.#liveness);
  }

  readonly load = async (subject: string, home?: Home): Promise<StoredEdit[]> => {
    if (this.#subject !== undefined) throw new Error("this store has had a client; make a new one");
    [this.#subject, this.#home] = [subject, home];
    await Promise.all([
      ...closing,
      this.#liveness.register(this.#id, (it) => this.#onTakeover(it)),
    ]);
    // The mark of this tab's previous client may outlast a reload by a moment. The tab records both
    // shelves during the move, in case it is reloaded in the middle.
    const key = `${this.#name} ${subject}`;
    const earlier: string[] = JSON.parse(this.#tab.getItem(key) ?? "[]");
    this.#tab.setItem(key, JSON.stringify([this.#id, ...earlier]));
    let lastId = 0;
    const edits = await this.#takeOver(earlier, (former) => {
      lastId = Math.max(lastId + 1, former);
      return lastId;
    });
    this.#tab.setItem(key, JSON.stringify([this.#id]));
    return edits;
  };

  /** This is not copied either, since it would skip a changed `load`. */
  adopt(nextId: () => number): Promise<StoredEdit[]> {
    return this.#inTurn(async () => (this.#isClosed ? [] : this.#takeOver([], nextId)));
  }

  readonly write = async (put: readonly StoredEdit[], remove: readonly number[]): Promise<void> => {
    if (this.#isClosed) throw new Error("the store is closed");
    if (this.#batch === undefined) {
      const writes: Write[] = [];
      const refusals = this.#inTurn(() => {
        this.#batch = undefined;
        return this.#commit(writes);
      });
      this.#batch = { writes, refusals };
    }
    const write = { put, remove };
    this.#batch.writes.push(write);
    const refusal = (await this.#batch.refusals).get(write);
    if (refusal) throw refusal;
  };

  /** The edit goes to a shelf that no client has, and keeps its id there. */
  readonly giveBack = (id: number): Promise<void> =>
    this.#inTurn(async () => {
      if (this.#isClosed) return;
      const shelf = `${this.#id}-left`;
      await this.#transact("readwrite", async (rows) => {
        const row = await rows.get([this.#id, id]);
        if (row === undefined) return;
        this.#givenBack.add(row.origin);
        await Promise.all([
          rows.delete([this.#id, id]),
          rows.put({ ...row, shelf, takenBy: shelf }),
        ]);
      });
      for (const each of [this.#shelved, this.#sources]) each.delete(id);
    });

  readonly close = (): void => {
    this.#isClosed = true;
    void this.#inTurn(async () => {
      this.#database?.close();
      await this.#liveness.release?.(this.#id);
    });
    const closed: Promise<unknown> = this.#idle.then(() => closing.delete(closed));
    closing.add(closed);
  };

  onNamedElsewhere(listener: (id: number, name: Name) => void): void {
    this.#listeners.push(listener);
  }

  #onTakeover({ from: [shelf, id], name }: Takeover): void {
    if (shelf !== this.#id) return;
    this.#surrendered.add(id);
    if (name) for (const listener of this.#listeners) listener(id, name);
  }

  #announce(edits: readonly StoredEdit[]): void {
    const takeovers = edits.flatMap(({ id, name }) =>
      (this.#sources.get(id) ?? []).map((from) => ({ from, name })),
    );
    if (takeovers.length > 0) this.#liveness.announce?.(takeovers);
  }

  #inTurn<T>(job: () => Promise<T>): Promise<T> {
    const result = this.#idle.then(job);
    this.#idle = result.catch(() => {});
    return result;
  }

  /** A browser may close a connection at any time, so one that has failed is not used again. */
  async #transact<Mode extends "readonly" | "readwrite", T>(
    mode: Mode,
    work: (rows: Rows<Mode>, database: string) => Promise<T>,
  ): Promise<T> {
    this.#database ??= await openDatabase(this.#name);
    try {
      // If a power cut lost an edit's name, the edit could be sent under another.
      const transaction = this.#database.transaction("edits", mode, { durability: "strict" });
      const worked = work(transaction.store, identityOf(this.#database));
      // The browser would commit the half that was done, unless it has already given up.
      worked.catch(() => transaction.abort()).catch(() => {});
      return (await Promise.all([worked, transaction.done]))[0];
    } catch (error) {
      this.#database.close();
      this.#database = undefined;
      throw error;
    }
  }

  async #commit(writes: readonly Write[]): Promise<Map<Write, Error>> {
    const refusals = new Map<Write, Error>();
    const changes = new Map<number, Row | undefined>();
    const database = await this.#transact("readwrite", async (rows, database) => {
      const taken = await this.#takenOf(writes.flatMap(idsOf), rows, database);
      const now = Date.now();
      for (const write of writes) {
        const places = idsOf(write).map((id) => taken.get(id));
        if (places.includes("elsewhere")) {
          refusals.set(
            write,
            new Error("another tab has taken over this edit, and still sends it"),
          );
        } else if (places.includes("nowhere")) {
          refusals.set(write, new TakenOver());
        } else {
          for (const edit of write.put) changes.set(edit.id, this.#rowOf(edit, now));
          for (const id of write.remove) changes.set(id, undefined);
        }
      }
      await Promise.all(
        [...changes].map(async ([id, row]) => (row ? rows.put(row) : rows.delete([this.#id, id]))),
      );
      return database;
    });
    for (const [id, row] of changes) {
      if (row) this.#onShelved(row, database);
      else for (const each of [this.#shelved, this.#sources]) each.delete(id);
    }
    this.#announce([...changes.values()].flatMap((row) => row ?? []));
    return refusals;
  }

  /**
   * Finds which of these edits another client has taken, and whether that one still has them. One
   * that is missing because the whole database was deleted is still this client's, unless surrendered.
   */
  async #takenOf(ids: readonly number[], rows: Rows<"readwrite">, database: string) {
    const due = ids.filter(
      (id) => this.#shelved.get(id)?.database === database || this.#surrendered.has(id),
    );
    due.sort((a, b) => a - b);
    const keys = due.length > 0 ? await rows.getAllKeys(rangeOf(this.#id, due[0], due.at(-1))) : [];
    const present = new Set(keys.map(([, id]) => id));
    const missing = due.filter((id) => !present.has(id));
    const all = missing.length > 0 ? await rows.getAll() : [];
    const holders = new Map(all.map((row) => [row.origin, row.shelf]));
    const isKept = (id: number) => {
      const { origin, takenBy } = this.#shelved.get(id) ?? {};
      // If this client has taken an edit over twice, its second copy is waiting for the first to end.
      return holders.has(origin) && holders.get(origin) !== takenBy;
    };
    return new Map(missing.map((id) => [id, isKept(id) ? "elsewhere" : "nowhere"] as const));
  }

  #rowOf(edit: StoredEdit, now: number): Row {
    const {
      savedAt = now,
      origin = `${this.#id} ${edit.id}`,
      takenBy,
    } = this.#shelved.get(edit.id) ?? {};
    this.#isGuarded ||= edit.parts.some((part) => part.ifSeq !== undefined);
    const row = {
      ...edit,
      shelf: this.#id,
      subject: (this.#subject ?? "") + (this.#isGuarded ? GUARDED : ""),
      savedAt,
      origin,
      takenBy,
    };
    // If another cluster has turned out to be at these URLs, they no longer stand for the edit's.
    return { ...row, servers: belongsTo(this.#home, row) ? this.#home?.servers : [] };
  }

  #onShelved({ id, savedAt, origin, takenBy }: Row, database: string): void {
    this.#shelved.set(id, { savedAt, origin, takenBy, database });
  }

  async #takeOver(earlier: string[], nextId: (former: number) => number): Promise<StoredEdit[]> {
    const left = await this.#leftShelves(earlier);
    if (left.length === 0) return [];
    const { taken, moved, database } = await this.#transact("readwrite", async (rows, database) => {
      const all = (await rows.getAll()).filter((row) => this.#mayTake(row));
      // If another client has taken some of one maker's edits already, the later ones would pass them.
      const makers = new Set(all.filter((row) => left.includes(row.shelf)).map(makerOf));
      const taken = all.filter((row) => makers.has(makerOf(row)));
      const moved = merged(taken, nextId).map((row) => ({
        ...row,
        shelf: this.#id,
        takenBy: this.#id,
        origin: row.origin ?? `${this.#id} ${row.id}`,
      }));
      await Promise.all([
        ...taken.map((row) => rows.delete([row.shelf, row.id])),
        ...moved.map((row) => rows.put(row)),
      ]);
      return { taken, moved, database };
    });
    const formers = new Map(taken.map((row) => [row.origin, row]));
    for (const row of moved) {
      this.#onShelved(row, database);
      const former = formers.get(row.origin);
      if (former) this.#sources.set(row.id, keysOf(former));
    }
    this.#announce(moved);
    return moved.map(({ shelf, subject, savedAt, origin, takenBy, servers, ...edit }) => edit);
  }

  /** Lists the shelves that have edits for this client, and whose own clients seem to have gone. */
  async #leftShelves(earlier: readonly string[]): Promise<string[]> {
    const shelves = await this.#transact("readonly", async (rows) => {
      const found: string[] = [];
      for (let cursor = await rows.openCursor(); cursor; ) {
        const { shelf } = cursor.value;
        const isOthers = shelf !== this.#id && subjectOf(cursor.value) === this.#subject;
        const isFound = this.#mayTake(cursor.value);
        if (isFound) found.push(shelf);
        cursor = await cursor.continue(isOthers && !isFound ? undefined : [shelf, Infinity]);
      }
      return found;
    });
    if (shelves.length === 0) return [];
    const running = await this.#liveness.running();
    const left = shelves.filter((shelf) => !running?.has(shelf) || earlier.includes(shelf));
    const doubtful = left.filter((shelf) => running?.has(shelf) ?? true);
    const present = doubtful.length > 0 ? await this.#liveness.rollCall?.(doubtful) : undefined;
    return left.filter((shelf) => !present?.has(shelf));
  }

  #mayTake(row: Row): boolean {
    const isOthers = row.shelf !== this.#id && !this.#givenBack.has(row.origin);
    return isOthers && subjectOf(row) === this.#subject && belongsTo(this.#home, row);
  }
}

function idsOf({ put, remove }: Write): number[] {
  return [...put.map((edit) => edit.id), ...remove];
}
