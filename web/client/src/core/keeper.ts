import type { Outcome } from "./api.ts";
import { sleep } from "./environment.ts";
import type { Fleet } from "./fleet.ts";
import type { LocalEdit } from "./local-edit.ts";
import { Backoff } from "./retry.ts";
import { NO_STORE, type Store, TakenOver } from "./store.ts";

export interface KeeperOwner {
  /** An edit has reached the store for the first time. */
  onStored(): void;
  /** A write has failed, and will be repeated. */
  onFailure(): void;
}

/**
 * Writes edits to the store, and repeats a write that fails.
 *
 * An edit that the store has is never given up, since the next client would send it after newer
 * ones. Only one that has never reached the store, and so has never been sent, can fail.
 */
export class Keeper {
  readonly #fleet: Fleet;
  readonly #store: Store;
  readonly #owner: KeeperOwner;

  constructor(fleet: Fleet, store: Store, owner: KeeperOwner) {
    this.#fleet = fleet;
    this.#store = store;
    this.#owner = owner;
  }

  hasStore(): boolean {
    return this.#store !== NO_STORE;
  }

  /** Stores the edit as it is. Gives its outcome instead, if this client must not send it. */
  save(edit: LocalEdit): Promise<Outcome | undefined> {
    return this.#write(edit, [edit], [], this.#fleet.settings.patienceMs);
  }

  /** Takes the edit out, and stores the others in the same write. Gives an outcome as `save` does. */
  async remove(edit: LocalEdit, others: readonly LocalEdit[]): Promise<Outcome | undefined> {
    const outcome = await this.#write(edit, others, [edit.id], 0);
    return outcome?.status === "failed" ? undefined : outcome;
  }

  /** See `Store.giveBack`. If that fails, the edit is still in the store. */
  async giveBack(edit: LocalEdit): Promise<void> {
    await this.#store.giveBack?.(edit.id).catch(() => {});
  }

  async #write(
    edit: LocalEdit,
    put: readonly LocalEdit[],
    remove: readonly number[],
    patienceMs: number,
  ): Promise<Outcome | undefined> {
    const { environment } = this.#fleet;
    const backoff = new Backoff(environment);
    for (;;) {
      // A repeated write must not bring back an edit that has been removed meanwhile.
      const open = put.filter((it) => !it.isDecided());
      try {
        await this.#store.write(
          open.map((it) => it.toStored()),
          remove,
        );
        const fresh = this.hasStore() ? open.filter((it) => !it.isStored) : [];
        for (const each of fresh) each.isStored = true;
        if (fresh.length > 0) this.#owner.onStored();
        return undefined;
      } catch (error) {
        const why = { reason: "store", message: String(error) };
        const isIdle = open.length + remove.length === 0;
        if (error instanceof TakenOver || this.#fleet.closed || isIdle)
          return { status: "unknown", ...why };
        if (!edit.isStored && backoff.failingMillis >= patienceMs)
          return { status: "failed", ...why };
      }
      this.#owner.onFailure();
      await sleep(environment, backoff.onFailure());
    }
  }
}
