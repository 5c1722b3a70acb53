import type { Applied, Board, BoardStatus, Client, Edit, Outcome, Part, Retention } from "./api.ts";
import { CatalogRequests } from "./catalog.ts";
import { Credentials, type TokenSource } from "./credentials.ts";
import type { Environment } from "./environment.ts";
import { CLOSED, Fleet } from "./fleet.ts";
import { guarded } from "./guards.ts";
import { fetchFromAny } from "./http.ts";
import { Leftovers } from "./leftovers.ts";
import { LiveBoard } from "./live-board.ts";
import type { LocalEdit } from "./local-edit.ts";
import type { Model } from "./model.ts";
import { Outbox, type Relations } from "./outbox.ts";
import { Past } from "./past.ts";
import { excludeStrangers } from "./premises.ts";
import { Seen } from "./seen.ts";
import { tellEach } from "./signal.ts";
import { NO_STORE, type Store } from "./store.ts";
import { TesseraError } from "./wire.ts";

export interface Options {
  /** Seed URLs, such as `http://localhost:7400`. One running server is enough. */
  readonly servers: readonly string[];
  /** A function is called again before the token expires, and when a server turns it down. */
  readonly token: TokenSource;
  /**
   * Where unanswered edits are kept. Without one they last as long as this client.
   *
   * A store lets edits survive a reload or a closed tab. There is none by default, because
   * `indexedDbStore()` needs a browser, and each edit then waits for a write before it is sent.
   * Give one in any page. Neither the gain nor that wait was measured. See
   * journal/decisions/optimistic-rebase.md.
   */
  readonly store?: Store;
  /** Whether to use the cluster's other servers too. Turn it off behind a proxy. Default true. */
  readonly discover?: boolean;
  /**
   * How long a ping may go unanswered before the server's work goes to another. The default is 700,
   * or 200 while edits wait for a server that has been answering promptly.
   */
  readonly silenceMs?: number;
  /**
   * How long to retry a read, or an edit that is known to have had no effect. Default 30 s. An edit
   * of an open board, or one from the store, also waits for an outage to end.
   */
  readonly patienceMs?: number;
}

/** One user's boards and edits. */
export class Session extends CatalogRequests implements Client {
  readonly subject: string;
  readonly connection: Client["connection"];
  readonly unanswered: Client["unanswered"];
  readonly readAt: Client["readAt"] = (board, moment) => this.#past.readAt(board, moment);
  readonly readCsv: Client["readCsv"] = (board, moment) => this.#past.readCsv(board, moment);
  readonly findEdits: Client["findEdits"] = (board, filter) => this.#past.findEdits(board, filter);
  readonly diff: Client["diff"] = (from, to) => this.#past.diff(from, to);
  readonly revert: Client["revert"] = (board, { ifSeq, era, ...revert }) =>
    this.edit({ board, ops: [], ifSeq, era, revert }).outcome;

  readonly #fleet: Fleet;
  readonly #past: Past;
  readonly #store: Store;
  readonly #outbox: Outbox;
  readonly #leftovers: Leftovers;
  readonly #boards = new Map<string, { live: LiveBoard<unknown, unknown>; users: number }>();
  readonly #listeners = new Set<(edit: Edit, outcome: Outcome) => void>();

  static async start(environment: Environment, options: Options): Promise<Session> {
    const { servers, discover = true, silenceMs, patienceMs = 30_000 } = options;
    const store = options.store?.forClient?.() ?? options.store ?? NO_STORE;
    const credentials = await Credentials.from(environment, options.token);
    const fleet = new Fleet(environment, credentials, { servers, discover, silenceMs, patienceMs });
    const session = new Session(fleet, store, credentials);
    try {
      session.#outbox.restore(await store.load(credentials.subject, fleet));
    } catch (error) {
      session.close();
      throw error;
    }
    fleet.onClusterKnown = () => {
      session.#outbox.onClusterKnown();
      session.#leftovers.onClusterKnown();
    };
    if (fleet.cluster !== undefined) fleet.onClusterKnown();
    return session;
  }
  /** The undos whose parts rely on each other, so that one cannot be corrected by itself. */
  readonly #jointUndos = new WeakSet<Edit>();

  private constructor(fleet: Fleet, store: Store, credentials: Credentials) {
    const marks = new Seen();
    super(fleet, marks);
    this.subject = credentials.subject;
    this.#fleet = fleet;
    this.#store = store;
    const onOutcome = (edit: Edit, outcome: Outcome) =>
      tellEach(fleet.environment, this.#listeners, edit, outcome);
    const correct = (undo: LocalEdit) => this.#correct(undo);
    this.#leftovers = new Leftovers(fleet, store, credentials, {
      nextId: () => this.#outbox.nextId(),
      onAdopted: (edits) => this.#outbox.onAdopted(edits),
      onOutcome,
      correct,
      predecessorsOn: (board) => this.#outbox.restoredOn(board),
    });
    this.#outbox = new Outbox(fleet, store, credentials, marks, {
      explain: (outcome) => this.#explain(outcome),
      onChange: (edit) => {
        for (const board of edit.boards) this.#live(board)?.onLocalChange(edit);
      },
      onOutcome,
      statusOf: (board) => this.#live(board)?.status(),
      caughtUp: (board) => this.#live(board)?.caughtUp(),
      agreedAt: (board, seq) => this.#live(board)?.agreedAt(seq),
      showsGuessBesides: (board, edit) =>
        this.#live(board)?.replica.showsGuessBesides(edit) ?? true,
      correct,
      anchor: (edit) => {
        for (const board of edit.boards) this.#live(board)?.replica.anchor(edit);
        for (const [board, { seq }] of edit.screens)
          excludeStrangers(edit, this.#leftovers.after(board, seq));
      },
      olderEdits: (boards) => this.#leftovers.send(boards),
      predecessorsOn: () => [],
    });
    this.#past = new Past(fleet, this.#outbox.marks);
    this.connection = fleet.connection;
    this.unanswered = this.#outbox.unanswered;
  }

  open<State, Op>(id: string, model: Model<State, Op>): Board<State, Op> {
    if (this.#fleet.closed) throw new TesseraError(CLOSED);
    // The board may have been made since, or the user may have gained the right to read it.
    if (this.#boards.get(id)?.live.hasFailed()) this.#boards.delete(id);
    const entry = this.#boards.get(id) ?? {
      live: new LiveBoard(this.#fleet, this.#outbox, id, model as Model<unknown, unknown>),
      users: 0,
    };
    if (entry.live.model !== model) throw new Error(`${id} is already open with another model`);
    this.#boards.set(id, entry);
    entry.users++;
    const live = entry.live as LiveBoard<State, Op>;
    let isOpen = true;
    return {
      id,
      current: live.signal.current,
      subscribe: live.signal.subscribe,
      onOwnEdit: (listener) => {
        const entry = () => listener();
        live.ownEditListeners.add(entry);
        return () => live.ownEditListeners.delete(entry);
      },
      peers: live.presence.peers,
      edit: (...ops) => {
        const refusal = isOpen ? refusalOf(id, live.status()) : undefined;
        const part = { board: id, ops };
        return refusal ? this.#outbox.add([part], refusal) : this.edit(part);
      },
      part: (...ops) => ({ board: id, ops }),
      check: (...ops) => live.replica.rebased().shown.check(this.#outbox.withVersions(id, ops)),
      announce: (data) => live.presence.announce(data),
      history: (after, limit) => this.#history(id, after, limit),
      retention: () => this.#retention(id),
      ready: () => live.ready(),
      close: () => {
        if (isOpen && --entry.users === 0) {
          live.onFailed({ reason: "closed", message: `${id} was closed` });
          if (this.#boards.get(id) === entry) this.#boards.delete(id);
        }
        isOpen = false;
      },
    };
  }

  override async undelete(board: string): Promise<void> {
    await super.undelete(board);
    // A copy that has ended would refuse the client's further edits.
    if (this.#boards.get(board)?.live.hasFailed()) this.#boards.delete(board);
  }

  edit(...parts: readonly Part[]): Edit {
    return this.#edit(parts);
  }

  editLatest(key: string, make: () => Part | readonly Part[]): Edit {
    // Nobody has seen an edit of a board that is not open, so another key's edit cannot build on it.
    const isNeeded = (edit: LocalEdit, board: string, later: readonly LocalEdit[]) =>
      this.#live(board)?.replica.isNeeded(edit, later) ??
      later.some((it) => it.key === undefined || it.isKept);
    return this.#outbox.without(key, isNeeded, () => this.#edit([make()].flat(), { key }));
  }

  #edit(parts: readonly Part[], relations?: Relations): Edit {
    if (new Set(parts.map((part) => part.board)).size < parts.length) {
      throw new Error("an edit names each board once; put its operations in one part");
    }
    const [refusal] = parts.flatMap(
      ({ board }) => refusalOf(board, this.#live(board)?.status()) ?? [],
    );
    for (const part of parts) this.#live(part.board)?.noteEraOf(part.ops);
    const edit = this.#outbox.add(parts, refusal, relations);
    for (const { board } of parts) {
      const live = this.#live(board);
      if (live) tellEach(this.#fleet.environment, live.ownEditListeners);
    }
    return edit;
  }

  undo(edit: Edit): Edit {
    const alone = this.#partsToUndo(edit, false);
    const [one, other, ...rest] = edit.parts.map(({ board }) => this.#live(board)?.model);
    const isJoint = !Array.isArray(alone) && one === other && rest.length === 0;
    const parts = isJoint ? this.#partsToUndo(edit, true) : alone;
    if (!Array.isArray(parts)) return this.#outbox.add([], Array.isArray(alone) ? parts : alone);
    const undo = this.#edit(parts, { undone: edit as LocalEdit });
    if (isJoint) this.#jointUndos.add(undo);
    return undo;
  }

  #partsToUndo(edit: Edit, isJoint: boolean): Part[] | Outcome {
    // Rebasing first also brings a pending edit's inverse up to date.
    const sides = edit.parts.map(({ board, ops }) => ({
      board,
      ops: ops as never,
      now: this.#live(board)?.signal.current().state as never,
    }));
    const parts: Part[] = [];
    for (const [index, { board, now }] of sides.entries()) {
      const inverse = (edit as LocalEdit).inverses.get(board)?.inverse;
      const { status } = edit.state;
      if (now === undefined || !inverse || (status !== "pending" && status !== "confirmed")) {
        const message = `this copy of ${board} has not seen the edit applied`;
        return { status: "failed", reason: "nothing_to_undo", message };
      }
      const isReplaced = this.#live(board)?.replica.replacedSince(edit as LocalEdit);
      const ops = inverse(now, isReplaced, isJoint ? sides[1 - index] : undefined);
      if (!Array.isArray(ops)) return { status: "rejected", board, ...ops };
      if (ops.length > 0) parts.push({ board, ops });
    }
    const message = "the edit changed nothing";
    return parts.length > 0 ? parts : { status: "failed", reason: "nothing_to_undo", message };
  }

  /** The watch shows what an edit has really overwritten, which a colleague may just have written. */
  async #correct(undo: LocalEdit): Promise<Outcome | undefined> {
    for (const board of undo.guesses.keys()) {
      const live = undo.undone && this.#live(board);
      const state = await live?.agreedAt(this.#outbox.seen(board));
      const undoing = undo.undone?.inverses.get(board);
      const isReplaced = live?.replica.replacements.since(
        undo.undone?.seqs.get(board),
        [],
        undo.id,
      );
      const isKnown = state !== undefined && undoing && undoing.rightAt === undefined;
      const ops =
        isKnown && !this.#jointUndos.has(undo) ? undoing.inverse(state as never, isReplaced) : [];
      if (!Array.isArray(ops)) return { status: "rejected", board, ...ops };
      if (ops.length === 0) {
        const message = "other edits came just before the one that it undoes";
        return { status: "rejected", board, reason: "changed", message, hit: [] };
      }
      undo.parts = undo.parts.map((part) => (part.board === board ? { board, ops } : part));
      live?.onLocalChange(undo);
    }
    undo.guesses.clear();
    return undefined;
  }

  onOutcome(listener: (edit: Edit, outcome: Outcome) => void): () => void {
    this.#listeners.add(listener);
    return () => this.#listeners.delete(listener);
  }

  async fetch(path: string, init?: RequestInit): Promise<Response> {
    return fetchFromAny(this.#fleet, await guarded(this.#fleet, path, init), init);
  }

  close(): void {
    if (this.#fleet.closed) return;
    for (const { live } of this.#boards.values()) live.onFailed(CLOSED);
    this.#boards.clear();
    this.#fleet.close();
    this.#outbox.close();
    this.#leftovers.close();
    this.#store.close?.();
  }

  /** A copy that failed before it had a state says nothing about the board as it is now. */
  #live(board: string): LiveBoard<unknown, unknown> | undefined {
    const live = this.#boards.get(board)?.live;
    return live?.hasFailed() && live.replica.seq < 0 ? undefined : live;
  }

  #explain(outcome: Outcome): Outcome {
    if (outcome.status !== "rejected") return outcome;
    const { board, reason, message } = outcome;
    return { ...outcome, ...this.#live(board)?.model.explain?.(reason, message) };
  }

  async #history<Op>(board: string, after: number, limit?: number): Promise<Applied<Op>[]> {
    const era = this.#outbox.marks.eraOfSeq(board, after);
    const request = { type: "history", board, after, limit, era } as const;
    const answer = await this.#fleet.askWithRetries<{ events: Applied<Op>[] }>(board, request);
    if (answer.status !== "ok") throw new TesseraError(answer);
    this.#outbox.marks.renew(
      board,
      answer.events.map((it) => it.seq),
    );
    this.#outbox.marks.onShown(board, answer.events.at(-1)?.seq ?? 0);
    return answer.events;
  }

  async #retention(board: string): Promise<Retention> {
    const answer = await this.#fleet.askWithRetries<Retention>(board, { type: "retention", board });
    if (answer.status !== "ok") throw new TesseraError(answer);
    const { retainDays, oldestSeq, oldestStateSeq } = answer;
    return { retainDays, oldestSeq, ...(oldestStateSeq !== undefined && { oldestStateSeq }) };
  }
}

/** Gives the outcome of a new edit, if a copy with this status takes none. */
function refusalOf(board: string, status: BoardStatus | undefined): Outcome | undefined {
  if (status?.kind !== "stalled" && status?.kind !== "failed") return undefined;
  const why = status.kind === "failed" ? status.message : "no server within reach can edit it";
  return { status: "failed", reason: "read_only", message: `${board} is read-only, since ${why}` };
}
