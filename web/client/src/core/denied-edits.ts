import type { Outcome } from "./api.ts";
import type { LocalEdit } from "./local-edit.ts";

/** Why this client's token does not allow an edit. */
export interface Lack {
  readonly reason: string;
  readonly message: string;
}

export function isDenial(outcome: Outcome): outcome is Outcome & Lack {
  const isGivenUp = outcome.status === "failed" || outcome.status === "unknown";
  return isGivenUp && ["forbidden", "unauthorized"].includes(outcome.reason);
}

/**
 * The edits that a client has taken from the store, and that its token does not allow. Another of
 * the user's clients may have the right, so they are left to it, with the edits that must follow.
 */
export class DeniedEdits {
  readonly #byId = new Map<number, Lack>();
  readonly #byMakerAndBoard = new Map<string, Lack>();

  /** Returns the edit's outcome in this client. */
  add(edit: LocalEdit, { reason, message }: Lack): Outcome {
    this.#byId.set(edit.id, { reason, message });
    for (const key of keysOf(edit)) this.#byMakerAndBoard.set(key, { reason, message });
    return { status: "unknown", reason, message: `${message}; it is kept for another client` };
  }

  /** Tells why an edit was denied that this one would overtake, or that it builds on. */
  before(edit: LocalEdit): Lack | undefined {
    return [
      ...keysOf(edit).map((key) => this.#byMakerAndBoard.get(key)),
      ...edit.awaited().map((id) => this.#byId.get(id)),
    ].find((it) => it !== undefined);
  }
}

function keysOf({ maker, boards }: LocalEdit): string[] {
  return boards.map((board) => `${maker} ${board}`);
}
