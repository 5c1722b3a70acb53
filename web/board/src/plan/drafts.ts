/** Keeps what has been typed into calls' panels until it is saved or discarded, whatever is on screen. */

import type { Edit } from "@tessera/client";
import { type Call, changesBetween, type PlanOp } from "@tessera/client/berth-plan";
import { carried, type Draft, draftFor, followed, hasTyping, typedInto } from "./draft.ts";
import { type PlanBoard, rebased, wantedBy } from "./moves.ts";

export class Drafts {
  #all: readonly Draft[] = [];
  /** The calls of restored drafts, into which the planner has typed nothing more. */
  readonly #restored = new WeakSet<Call>();
  readonly #listeners = new Set<() => void>();

  readonly current = (): readonly Draft[] => this.#all;

  readonly subscribe = (listener: () => void): (() => void) => {
    this.#listeners.add(listener);
    return () => this.#listeners.delete(listener);
  };

  find(board: string, id: string): Draft | undefined {
    return this.#all.find((draft) => draft.board === board && draft.call.id === id);
  }

  put(draft: Draft): void {
    const former = this.find(draft.board, draft.call.id);
    this.#set(former ? this.#all.with(this.#all.indexOf(former), draft) : [...this.#all, draft]);
  }

  /** Brings back an earlier page's typing, unless the planner has typed into that call since. */
  restore(draft: Draft): void {
    const newer = this.find(draft.board, draft.call.id);
    if (!hasTyping(draft)) return;
    if (!newer || !hasTyping(newer)) this.#putRestored(draft);
    else if (this.#restored.has(newer.call) && !newer.isSaving) {
      const clashes = [...new Set([...newer.clashes, ...draft.clashes])];
      const remarks = [...new Set([...newer.remarks, ...draft.remarks])];
      const typed = rebased(changesBetween(draft.base, draft.call), draft.base, newer.call);
      this.#putRestored(typedInto({ ...newer, clashes, remarks }, typed));
    }
  }

  discard(isUnwanted: (draft: Draft) => boolean): void {
    this.#set(this.#all.filter((draft) => !isUnwanted(draft)));
  }

  follow({ id, current }: PlanBoard): void {
    this.#set(this.#all.map((draft) => (draft.board === id ? followed(draft, current()) : draft)));
  }

  /** Forgets the draft once the edit that `send` makes of it is confirmed. */
  async save(draft: Draft, board: PlanBoard, send: () => Edit | undefined): Promise<void> {
    const saving = { ...draft, isSaving: true };
    this.put(saving);
    const outcome = await send()?.outcome;
    if (outcome?.status === "confirmed") this.discard((each) => each === saving);
    else this.put(followed(draft, board.current()));
  }

  /** If the edit moves a ship to another board, its draft goes with it, and returns if that fails. */
  async accompany(move: Edit, boards: readonly PlanBoard[]): Promise<void> {
    const [leaving, arriving] = ["cancel", "book"].map((kind) =>
      move.parts.find(({ ops }) => (ops[0] as PlanOp).op === kind),
    );
    const [from, to] = [leaving, arriving].map((part) =>
      boards.find(({ id }) => id === part?.board),
    );
    if (!leaving || !arriving || !from || !to) return;
    const { id } = leaving.ops[0] as PlanOp & { op: "cancel" };
    const left = this.find(from.id, id);
    const booked = wantedBy(arriving.ops as PlanOp[], to.current().state);
    if (left?.isSaving || !booked) return;

    if (left) this.#replace(left, draftFor(to.id, to.current(), { ...booked, version: -move.id }));
    const { status } = await move.outcome;
    const arrived = this.find(to.id, booked.id);
    const stayed = from.current().state.calls.get(id);
    const home = left ?? (stayed && draftFor(from.id, from.current(), stayed));
    if (status === "confirmed" || !arrived || !home) return;
    this.#replace(arrived, home);
    this.follow(from);
  }

  #putRestored(draft: Draft): void {
    this.#restored.add(draft.call);
    this.put(draft);
  }

  #replace(draft: Draft, onto: Draft): void {
    this.discard((each) => each === draft);
    this.put(carried(draft, onto));
  }

  #set(all: readonly Draft[]): void {
    if (all.length === this.#all.length && all.every((draft, i) => draft === this.#all[i])) return;
    this.#all = all;
    for (const listener of this.#listeners) listener();
  }
}
