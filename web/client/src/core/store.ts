import type { Part } from "./api.ts";

/** Keeps unanswered edits for the next client, after a reload or a restart. */
export interface Store {
  /** Takes over the edits that were left for this subject. Called once, first. */
  load(subject: string): Promise<StoredEdit[]>;

  /**
   * Writes and removes edits atomically, after every earlier write. It must fail if another client
   * has since taken over one of these edits, because two clients would give the edit two names and
   * it would be applied twice.
   */
  write(put: readonly StoredEdit[], remove: readonly number[]): Promise<void>;
}

/** An edit in the store, as plain JSON. */
export interface StoredEdit {
  readonly id: number;
  readonly parts: readonly Part[];
  /** Present if it may have been sent. */
  readonly name?: Name | undefined;
  /** The id of the edit that this one undoes, until that edit is known to have been applied. */
  readonly undoes?: number | undefined;
  /**
   * The boards on which an undo was worked out before its edit was seen applied. Each has the `seq`
   * that this edit must get for the guess to be right, or 0 if no `seq` would prove that.
   */
  readonly guesses?: Readonly<Record<string, number>> | undefined;
}

/** The idempotency key of an edit, which lets the servers recognise a resend. */
export interface Name {
  readonly client: string;
  readonly n: number;
  readonly at: number;
  /** For each board, a `seq` from before the first attempt, where a search of history starts. */
  readonly after: readonly number[];
}

export const NO_STORE: Store = { load: async () => [], write: async () => {} };
