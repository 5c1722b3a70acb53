import type { Fleet } from "./fleet.ts";
import type { LocalEdit } from "./local-edit.ts";

/**
 * Lets a queue of edits end together. An edit's patience begins at its turn, so behind a lasting
 * fault each would otherwise add a whole one.
 */
export class Patience {
  readonly #fleet: Fleet;
  readonly #queuedAt = new WeakMap<LocalEdit, number>();
  /** For the boards of each edit that has run out of patience, the reason, until they judge another. */
  readonly #spent = new Map<string, string>();

  constructor(fleet: Fleet) {
    this.#fleet = fleet;
  }

  onQueued(edit: LocalEdit): void {
    this.#queuedAt.set(edit, this.#fleet.environment.now());
  }

  onSpent(edit: LocalEdit, reason: string): void {
    this.#spent.set(edit.boards.join(), reason);
  }

  onJudged(edit: LocalEdit): void {
    if (this.#spent.size > 0) for (const key of keysOf(edit)) this.#spent.delete(key);
  }

  /** Whether the edit has waited for a whole patience, behind one that ended for the same reason. */
  isSpentFor(edit: LocalEdit, reason: string): boolean {
    const now = this.#fleet.environment.now();
    const hasWaited = now - (this.#queuedAt.get(edit) ?? now) >= this.#fleet.settings.patienceMs;
    return hasWaited && keysOf(edit).some((key) => this.#spent.get(key) === reason);
  }
}

function keysOf({ boards }: LocalEdit): string[] {
  return [boards.join(), ...boards];
}
