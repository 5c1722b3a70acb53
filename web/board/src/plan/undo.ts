import type { Client, Edit } from "@tessera/client";
import type { PlanBoard } from "./moves.ts";

const MAX_UNDOS = 100;

export type Direction = "undo" | "redo";

interface Step {
  readonly edit: Edit;
  /** The latest attempt to take the edit back. */
  reversal?: Edit;
}

/** An edit whose outcome is unknown counts as applied, so that Undo does not silently pass over it. */
const stands = (edit: Edit | undefined) =>
  edit !== undefined && edit.state.status !== "rejected" && edit.state.status !== "failed";

/**
 * The undo and redo stacks of this user's edits. An undo is an ordinary edit, and may be rejected.
 * Its step then stays on top, so that a second try does not take back the edit below it.
 */
export class UndoStacks {
  readonly #client: Pick<Client, "undo">;
  readonly #stacks: Record<Direction, readonly Step[]> = { undo: [], redo: [] };

  constructor(client: Pick<Client, "undo">) {
    this.#client = client;
  }

  record(edit: Edit): void {
    this.#push("undo", edit);
    this.#stacks.redo = [];
  }

  can(direction: Direction, open: readonly PlanBoard[]): boolean {
    return this.#next(direction, open) !== undefined;
  }

  /** Does nothing while an earlier attempt has had no visible effect, and may yet be rejected. */
  reverse(direction: Direction, open: readonly PlanBoard[]): Edit | undefined {
    const step = this.#next(direction, open);
    const isInDoubt = open
      .flatMap((board) => board.current().pending)
      .some(({ edit, conflict }) => conflict && this.directionOf(edit));
    if (step === undefined || isInDoubt) return undefined;
    step.reversal = this.#client.undo(step.edit);
    this.#push(direction === "undo" ? "redo" : "undo", step.reversal);
    return step.reversal;
  }

  /** Tells whether the edit is the latest attempt at an undo or a redo. */
  directionOf(reversal: Edit): Direction | undefined {
    return (["undo", "redo"] as const).find((direction) =>
      this.#stacks[direction].some((step) => step.reversal === reversal),
    );
  }

  /** Gives up the step that this attempt was for, so that the one below it can be reached. */
  skip(direction: Direction, reversal: Edit): void {
    this.#stacks[direction] = this.#stacks[direction].filter((step) => step.reversal !== reversal);
  }

  #next(direction: Direction, open: readonly PlanBoard[]): Step | undefined {
    return this.#stacks[direction].findLast(
      ({ edit, reversal }) =>
        stands(edit) &&
        !stands(reversal) &&
        edit.parts.every(({ board }) => open.some(({ id }) => id === board)),
    );
  }

  #push(direction: Direction, edit: Edit): void {
    const live = this.#stacks[direction].filter(
      (step) => stands(step.edit) && step.reversal?.state.status !== "confirmed",
    );
    this.#stacks[direction] = [...live, { edit }].slice(-MAX_UNDOS);
  }
}
