import type { Part } from "./api.ts";

/** Keeps unanswered edits for the next client, after a reload or a restart. */
export interface Store {
  /** Takes over the edits that were left for this subject. Called once, first. */
  load(subject: string): Promise<StoredEdit[]>;

  /**
   * Puts and removes, all or nothing, and after every earlier write. It must fail if another client
   * has since taken over one of these edits: two that named the same edit would apply it twice.
   */
  write(put: readonly StoredEdit[], remove: readonly number[]): Promise<void>;
}

/** Plain JSON. */
export interface StoredEdit {
  readonly id: number;
  readonly parts: readonly Part[];
  /** Present if it may have been sent. */
  readonly name?: Name | undefined;
}

/** What makes a resend the same edit. */
export interface Name {
  readonly client: string;
  readonly n: number;
  readonly at: number;
  /** For each board, a `seq` from before the first attempt, where a search of history starts. */
  readonly after: readonly number[];
}

export const NO_STORE: Store = { load: async () => [], write: async () => {} };
