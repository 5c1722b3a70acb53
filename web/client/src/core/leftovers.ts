import type { Edit, Outcome } from "./api.ts";
import type { Credentials } from "./credentials.ts";
import type { Fleet } from "./fleet.ts";
import type { LocalEdit } from "./local-edit.ts";
import { Outbox, type OutboxOwner } from "./outbox.ts";
import { Seen } from "./seen.ts";
import type { Store } from "./store.ts";

export interface LeftoversOwner {
  nextId(): number;
  onAdopted(edits: readonly LocalEdit[]): void;
  onOutcome(edit: Edit, outcome: Outcome): void;
  correct: OutboxOwner["correct"];
  /** The edits that the client loaded at its start. They may be earlier ones of the same makers. */
  predecessorsOn: OutboxOwner["predecessorsOn"];
}

/**
 * Sends the edits that the user's other clients have left in the store since this one started.
 *
 * If they waited for the next client, they would overwrite what the user has done here meanwhile.
 * They have an outbox of their own, because they go before the edits that this client has queued.
 * The boards show them when they are applied, like a colleague's.
 */
export class Leftovers {
  readonly #fleet: Fleet;
  readonly #store: Store;
  readonly #owner: LeftoversOwner;
  readonly #newOutbox: () => Outbox;
  /** For each board, the adopted edits that its copy may not show yet. */
  readonly #adopted = new Map<string, LocalEdit[]>();
  #outbox: Outbox | undefined;
  #search: Promise<void> | undefined;
  #isClosed = false;

  constructor(fleet: Fleet, store: Store, credentials: Credentials, owner: LeftoversOwner) {
    this.#fleet = fleet;
    this.#store = store;
    this.#owner = owner;
    this.#newOutbox = () =>
      new Outbox(fleet, store, credentials, new Seen(), {
        explain: (outcome) => outcome,
        onChange() {},
        onOutcome: owner.onOutcome,
        statusOf: () => undefined,
        caughtUp: () => undefined,
        agreedAt: () => undefined,
        showsGuessBesides: () => true,
        anchor() {},
        correct: owner.correct,
        olderEdits: () => void this.send([]),
        predecessorsOn: owner.predecessorsOn,
      });
  }

  /** Looks for such edits, and resolves once those of these boards have their outcomes. */
  send(boards: readonly string[]): Promise<unknown> | undefined {
    const { hasAskedForCluster, discovery } = this.#fleet;
    // Those of a client that had other URLs are found only by the cluster's id.
    const isEarly = this.#store.adopt && !hasAskedForCluster && discovery;
    return isEarly ? discovery.then(() => this.#send(boards)) : this.#send(boards);
  }

  /** More edits may have been left by a client that knew this cluster by other URLs. */
  onClusterKnown(): void {
    this.#outbox?.onClusterKnown();
    void this.send([]);
  }

  /** Returns the adopted edits that the board lacks at `seq`, and has or may get later. */
  after(board: string, seq: number): readonly LocalEdit[] {
    const later = (this.#adopted.get(board) ?? []).filter(
      (edit) => edit.isPending() || (edit.seqs.get(board) ?? 0) > seq,
    );
    if (this.#adopted.has(board)) this.#adopted.set(board, later);
    return later;
  }

  #send(boards: readonly string[]): Promise<unknown> | undefined {
    const adopt = () => this.#store.adopt?.(() => this.#owner.nextId());
    this.#search ??= adopt()
      ?.catch(() => adopt() ?? []) // The browser may have closed an idle connection.
      .catch(() => []) // If the store stays out of order, each failed write starts a new search.
      .then((stored) => {
        this.#search = undefined;
        if (stored.length === 0 || this.#isClosed) return;
        this.#outbox ??= this.#newOutbox();
        const edits = this.#outbox.restore(stored);
        for (const board of new Set(edits.flatMap((edit) => edit.boards))) {
          const added = edits.filter((edit) => edit.boards.includes(board));
          this.#adopted.set(board, [...(this.#adopted.get(board) ?? []), ...added]);
        }
        this.#owner.onAdopted(edits);
      });
    return this.#search?.then(() => {
      const older = boards.flatMap((board) => this.#outbox?.openOn(board) ?? []);
      return Promise.all(older.map((edit) => edit.outcome));
    });
  }

  close(): void {
    this.#isClosed = true;
    this.#outbox?.close();
  }
}
