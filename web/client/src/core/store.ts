import type { Part } from "./api.ts";
import type { Place } from "./positions.ts";
import type { EraMark } from "./seen.ts";

/** Keeps unanswered edits for the next client, after a reload or a restart. */
export interface Store {
  /** If this is present, each client calls it first, and then uses only the store that it returns. */
  forClient?(): Store;

  /** Takes over the edits that were left for this subject and cluster. Called once, first. */
  load(subject: string, home?: Home): Promise<StoredEdit[]>;

  /** Takes over those that other clients have left since. They get their ids from `nextId`. */
  adopt?(nextId: () => number): Promise<StoredEdit[]>;

  /**
   * Writes and removes edits atomically, after every earlier write. It must fail with `TakenOver` if
   * another client has since taken over one of these edits, because two clients would give the edit
   * two names and it would be applied twice. After any other failure the write is repeated.
   */
  write(put: readonly StoredEdit[], remove: readonly number[]): Promise<void>;

  /**
   * Leaves an edit that this client has taken over to the other clients at once, and does not take
   * it again. Without this, it waits in the store until this client has closed.
   */
  giveBack?(id: number): Promise<void>;

  /** Calls the listener when a client that has taken over one of these edits gives it a name. */
  onNamedElsewhere?(listener: (id: number, name: Name) => void): void;

  /** Leaves the edits to the next client, once the writes that are under way have ended. */
  close?(): void;
}

/** The cluster for which a client's edits are meant. */
export interface Home {
  /** The URLs that the client was given. */
  readonly servers: readonly string[];
  /** Tells the cluster from any other. It is undefined until a server has told it. */
  readonly cluster: string | undefined;
}

/** Stands for the cluster of an edit that may have met one, and has not recorded which. */
export const UNKNOWN_CLUSTER = "unknown";

/** See `Store.write`. */
export class TakenOver extends Error {
  constructor() {
    super("another client has taken over this edit");
  }
}

/** An edit in the store, as plain JSON. */
export interface StoredEdit {
  readonly id: number;
  readonly parts: readonly Part[];
  /** See `Home.cluster`. The edit is sent to no other. It has none until a server has told one. */
  readonly cluster?: string | undefined;
  /** The era of each board in which the edit was made. It says what its versions mean. */
  readonly eras?: Readonly<Record<string, EraMark>> | undefined;
  /** Present if it may have been sent. */
  readonly name?: Name | undefined;
  /** The id of the edit that this one undoes, until that edit is known to have been applied. */
  readonly undoes?: number | undefined;
  /** The ids of the edits on which its indexes depend, until those are known to have been applied. */
  readonly needs?: readonly number[] | undefined;
  /** The ids of the edits that would shift its indexes, until those are known not to have done so. */
  readonly unseen?: readonly number[] | undefined;
  /** What its user saw of each board on which it chooses elements by their index. */
  readonly screens?: Readonly<Record<string, Screen>> | undefined;
  /** The edits that one client has made share this. */
  readonly maker?: string | undefined;
  /** A vector clock: the id that each maker gave to its last edit that this one's maker knew of. */
  readonly clock?: Readonly<Record<string, number>> | undefined;
  /** Edits that have replaced each other share this. Only the last of them may be sent. */
  readonly series?: string | undefined;
  /**
   * The boards on which an undo was worked out before its edit was seen applied. Each has the `seq`
   * that this edit must get for the guess to be right, or 0 if no `seq` would prove that.
   */
  readonly guesses?: Readonly<Record<string, number>> | undefined;
}

export interface Screen {
  /** The `seq` of the agreed state that was shown. */
  readonly seq: number;
  /** Where the chosen elements were, in that state and under the pending edits. */
  readonly places: readonly Place[];
}

/** The idempotency key of an edit, which lets the servers recognise a resend. */
export interface Name {
  readonly client: string;
  readonly n: number;
  readonly at: number;
  /** For each board, a `seq` from before the first attempt, where a search of history starts. */
  readonly after: readonly number[];
  /** The eras of those. A name of an earlier release has none. */
  readonly eras?: readonly (string | undefined)[];
  /**
   * The edit's earlier names that had an unanswered attempt. The survivor of a loss may yet apply
   * that attempt, so each request names them, and they are not settled.
   */
  readonly earlier?: readonly Name[];
}

/** The API lets an edit name this many earlier tries. */
export const MAX_EARLIER_NAMES = 16;

/** Returns all names under which the edit may be applied, the oldest first. */
export function withEarlier(name: Name | undefined): Name[] {
  return name ? [...(name.earlier ?? []), name] : [];
}

export const NO_STORE: Store = { load: async () => [], write: async () => {} };
