/**
 * Keeps what has been typed into calls' panels until it is saved or discarded, whatever is on screen.
 * The selected call always has a draft, and the selection goes wherever that draft goes.
 */

import type { Edit } from "@tessera/client";
import { type Call, changesBetween, type PlanOp } from "@tessera/client/berth-plan";
import { type Draft, draftFor, hasTyping, sinceSent, typedInto } from "./draft.ts";
import { carried, followed, withoutId } from "./following.ts";
import { type PlanBoard, rebased, wantedBy } from "./moves.ts";

export interface Selection {
  readonly board: string;
  readonly id: string;
  /** Stays the same while the ship changes boards, so that its form keeps the focus. */
  readonly formKey: string;
  /** The field to put the focus in. */
  readonly focus?: "vessel" | "cranes" | undefined;
  /** The call was picked in the search field, for which a Backspace may still be meant. */
  readonly isFound?: boolean;
}

export class Drafts {
  #all: readonly Draft[] = [];
  #selection: Selection | undefined;
  #boards: readonly PlanBoard[] = [];
  /** The calls of restored drafts, into which the planner has typed nothing more. */
  readonly #restored = new WeakSet<Call>();
  readonly #listeners = new Set<() => void>();

  readonly current = (): readonly Draft[] => this.#all;

  readonly selection = (): Selection | undefined => this.#selection;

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

  select(wanted: Omit<Selection, "formKey"> | undefined): void {
    this.#selection = wanted && { ...wanted, formKey: `${wanted.board}/${wanted.id}` };
    const shown = wanted && this.find(wanted.board, wanted.id);
    const blank = wanted && !shown && this.#blank(wanted.board, wanted.id);
    const kept = this.#all.filter((draft) => draft === shown || draft.sent || hasTyping(draft));
    this.#set(blank ? [...kept, blank] : kept);
  }

  /** Brings back an earlier page's typing, unless the planner has typed into that call since. */
  restore(draft: Draft): void {
    const newer = this.find(draft.board, draft.call.id);
    if (!hasTyping(draft)) return;
    if (!newer || !hasTyping(newer)) this.#putRestored(draft);
    else if (this.#restored.has(newer.call) && !newer.sent) {
      const clashes = [...new Set([...newer.clashes, ...draft.clashes])];
      const remarks = [...new Set([...newer.remarks, ...draft.remarks])];
      const typed = rebased(changesBetween(draft.base, draft.call), draft.base, newer.call);
      this.#putRestored(typedInto({ ...newer, clashes, remarks }, typed));
    }
  }

  discard(draft: Draft): void {
    const blank = this.#blank(draft.board, draft.call.id);
    this.#set(this.#all.flatMap((each) => (each === draft ? (blank ?? []) : each)));
  }

  /** Brings the drafts of these boards, which are the open ones, up to date. */
  follow(boards = this.#boards): void {
    this.#boards = boards;
    for (const draft of this.#all) {
      const view = this.#viewOf(draft.board);
      if (view === undefined || !this.#all.includes(draft)) continue;
      const next = followed(draft, view);
      const arrival = next.isGone && this.#arrivalOf(next);
      if (arrival) this.carry(draft, arrival, next);
      else if (next !== draft) this.#replace(draft, next);
    }
  }

  /** Gives a draft's typing to another call. */
  carry(draft: Draft, onto: Draft, typing = draft): void {
    const there = this.find(onto.board, onto.call.id);
    const isInUse = there && there !== draft && !there.isGone && (there.sent || hasTyping(there));
    const next = carried(typing, isInUse ? there : onto);
    const view = this.#viewOf(next.board);
    this.#replace(draft, view ? followed(next, view) : next);
  }

  /** What is typed while the edit that `send` makes is pending stays in the draft. */
  async save(draft: Draft, send: () => Edit | undefined): Promise<void> {
    const sent = { ...draft.call };
    this.put({ ...draft, sent });
    const outcome = await send()?.outcome;
    const latest = this.#all.find((each) => each.sent === sent);
    if (latest === undefined) return;
    this.put(outcome?.status === "confirmed" ? sinceSent(latest) : { ...latest, sent: undefined });
    this.follow();
  }

  /** If the edit moves a ship to another board, its draft goes with it, and returns if that fails. */
  async accompany(move: Edit): Promise<void> {
    const [leaving, arriving] = ["cancel", "book"].map((kind) =>
      move.parts.find(({ ops }) => (ops[0] as PlanOp | undefined)?.op === kind),
    );
    const to = arriving && this.#viewOf(arriving.board);
    const booked = to && wantedBy(arriving.ops as PlanOp[], to.state);
    if (!leaving || !booked) return;
    const { id } = leaving.ops[0] as PlanOp & { op: "cancel" };
    const left = this.find(leaving.board, id);

    if (left) {
      const onto = draftFor(arriving.board, to, { ...booked, version: -move.id });
      this.carry(left, { ...onto, moves: [...left.moves, move] }, sinceSent(left));
      // What has been sent waits for its outcome where it was.
      if (left.sent)
        this.put({ ...left, call: left.sent, badTimes: {}, newField: "", blankFields: [] });
    }
    if ((await move.outcome).status === "confirmed") return;
    const begunSince = this.find(arriving.board, booked.id);
    const arrived =
      this.#all.find(({ moves }) => moves.includes(move)) ??
      (begunSince && begunSince.base.version < 0 ? begunSince : undefined);
    const home = left && !left.sent ? left : this.#blank(leaving.board, id);
    if (arrived && home) this.carry(arrived, home);
  }

  /** Finds the booking that the same edit made on another open board. */
  #arrivalOf({ removal, base }: Draft): Draft | undefined {
    if (removal === undefined || removal === "unseen") return undefined;
    for (const board of removal.with ?? []) {
      const view = this.#viewOf(board);
      const arrival = view?.recent.find(
        ({ subject, client, n }) =>
          subject === removal.subject && client === removal.client && n === removal.n,
      );
      if (!view || !arrival) continue;
      const booked = arrival.ops.flatMap(
        (op) => (op.op === "book" && wantedBy([op], view.state)) || [],
      );
      const namesakes = booked.filter(({ vessel }) => vessel === base.vessel);
      const call =
        namesakes.length === 1 ? namesakes[0] : namesakes.find(({ id }) => id === base.id);
      if (call) return draftFor(board, { ...view, seq: arrival.seq }, call);
    }
    return undefined;
  }

  #viewOf(board: string) {
    return this.#boards.find(({ id }) => id === board)?.current();
  }

  #blank(board: string, id: string): Draft | undefined {
    const view = this.#viewOf(board);
    const call = view?.state.calls.get(id);
    return view && call && draftFor(board, view, call);
  }

  #putRestored(draft: Draft): void {
    this.#restored.add(draft.call);
    this.put(draft);
  }

  #replace(draft: Draft, next: Draft): void {
    const [board, id] = [next.board, next.call.id];
    const there = this.find(board, id);
    if (there === draft) return void this.put(next);
    if (this.#selection?.board === draft.board && this.#selection.id === draft.call.id)
      this.#selection = { board, id, formKey: this.#selection.formKey };
    // The typing of a call that is gone makes way for the ship that has taken its id.
    const displaced = there?.isGone && hasTyping(there) ? [withoutId(there)] : [];
    this.#set([
      ...this.#all.filter((each) => each !== draft && each !== there),
      ...displaced,
      next,
    ]);
  }

  #set(all: readonly Draft[]): void {
    this.#all = all;
    for (const listener of this.#listeners) listener();
  }
}
