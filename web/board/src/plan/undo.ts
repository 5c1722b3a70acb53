import type { Client, Edit } from "@tessera/client";
import type { PlanBoard } from "./moves.ts";

const MAX_UNDOS = 100;

export type Direction = "undo" | "redo";

const OPPOSITE = { undo: "redo", redo: "undo" } as const;

interface Step {
  readonly edit: Edit;
  /** The latest attempt to take the edit back. */
  reversal?: Edit;
}

/** Why the top step cannot be taken back now. */
export type Obstacle =
  /** The step's edit was not applied. */
  | { readonly kind: "unsaved"; readonly edit: Edit }
  | { readonly kind: "closed"; readonly edit: Edit; readonly board: string }
  /** The last attempt at this step may or may not have been applied. */
  | { readonly kind: "unknown"; readonly edit: Edit }
  /** An earlier attempt has had no visible effect, and may yet be rejected. */
  | { readonly kind: "waiting" };

const isRefused = ({ state }: Edit) => state.status === "rejected" || state.status === "failed";

const isTakenBack = ({ reversal }: Step) =>
  reversal?.state.status === "pending" || reversal?.state.status === "confirmed";

/**
 * The undo and redo stacks of this user's edits. A step stays on top until it is taken back or the
 * user skips it, even if its own edit was rejected. The user may not have noticed the rejection, and
 * would take back an earlier edit that they never meant to touch.
 */
export class UndoStacks {
  readonly #client: Pick<Client, "undo">;
  readonly #stacks: Record<Direction, readonly Step[]> = { undo: [], redo: [] };
  /** The steps that new edits took off the redo stack. They return if none of those is applied. */
  #displaced: { steps: readonly Step[]; by: readonly Edit[] } | undefined;

  constructor(client: Pick<Client, "undo">) {
    this.#client = client;
  }

  record(edit: Edit): void {
    const steps = this.#steps("redo");
    const { steps: earlier = [], by = [] } = this.#displaced ?? {};
    const isOver = steps.length > 0 || by.some(({ state }) => state.status === "confirmed");
    this.#displaced = isOver ? { steps, by: [edit] } : { steps: earlier, by: [...by, edit] };
    this.#push("undo", edit);
    this.#stacks.redo = [];
  }

  #steps(direction: Direction): readonly Step[] {
    if (this.#displaced?.by.every(isRefused)) {
      this.#stacks.redo = [...this.#displaced.steps, ...this.#stacks.redo];
      this.#displaced = undefined;
    }
    return this.#stacks[direction];
  }

  can(direction: Direction): boolean {
    return this.#steps(direction).some((step) => !isTakenBack(step) && !isRefused(step.edit));
  }

  obstacle(direction: Direction, open: readonly PlanBoard[]): Obstacle | undefined {
    const isInDoubt = open
      .flatMap((board) => board.current().pending)
      .some(({ edit, conflict }) => conflict && this.directionOf(edit));
    if (isInDoubt) return { kind: "waiting" };
    const { edit, reversal } = this.#top(direction) ?? {};
    if (edit === undefined) return undefined;
    if (isRefused(edit)) return { kind: "unsaved", edit };
    if (reversal?.state.status === "unknown") return { kind: "unknown", edit };
    const closed = edit.parts.find(({ board }) => !open.some(({ id }) => id === board));
    return closed && { kind: "closed", edit, board: closed.board };
  }

  /** Takes back the top step, unless there is an obstacle. */
  reverse(direction: Direction, open: readonly PlanBoard[]): Edit | undefined {
    const step = this.#top(direction);
    if (step === undefined || this.obstacle(direction, open)) return undefined;
    this.#forgetAttempt(direction, step);
    step.reversal = this.#client.undo(step.edit);
    this.#push(OPPOSITE[direction], step.reversal);
    return step.reversal;
  }

  /** Tells whether the edit is the latest attempt at an undo or a redo. */
  directionOf(reversal: Edit): Direction | undefined {
    return (["undo", "redo"] as const).find((direction) =>
      this.#stacks[direction].some((step) => step.reversal === reversal),
    );
  }

  /**
   * Gives up the step of this edit or attempt, so that the one below it can be reached. An edit that
   * was not applied takes along those right below it that were not either, as after a held key.
   */
  skip(direction: Direction, edit: Edit): void {
    const steps = this.#stacks[direction];
    const last = steps.findIndex((step) => step.edit === edit || step.reversal === edit);
    const step = steps[last];
    if (step === undefined) return;
    const applied = steps.slice(0, last + 1).findLastIndex((each) => !isRefused(each.edit));
    const first = Math.min(last, applied + 1);
    this.#forgetAttempt(direction, step);
    this.#stacks[direction] = steps.toSpliced(first, last - first + 1);
  }

  #top(direction: Direction): Step | undefined {
    return this.#steps(direction).findLast((step) => !isTakenBack(step));
  }

  #forgetAttempt(direction: Direction, { reversal }: Step): void {
    const other = OPPOSITE[direction];
    this.#stacks[other] = this.#stacks[other].filter(
      ({ edit }) => edit !== reversal || !isRefused(edit),
    );
  }

  #push(direction: Direction, edit: Edit): void {
    const live = this.#stacks[direction].filter(
      (step) => step.reversal?.state.status !== "confirmed",
    );
    this.#stacks[direction] = [...live, { edit }].slice(-MAX_UNDOS);
  }
}
