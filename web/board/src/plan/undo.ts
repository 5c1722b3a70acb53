import type { Client, Edit } from "@tessera/client";
import { useState } from "react";

const MAX_UNDOS = 100;

interface Stacks {
  readonly done: readonly Edit[];
  readonly undone: readonly Edit[];
}

export interface Undo {
  record(edit: Edit): void;
  /** Each is undefined when there is nothing to take back. */
  readonly undo: (() => void) | undefined;
  readonly redo: (() => void) | undefined;
}

/** The undo and redo stacks of this user's edits. An undo is an ordinary edit. */
export function useUndo(client: Client, open: readonly string[]): Undo {
  const [stacks, setStacks] = useState<Stacks>({ done: [], undone: [] });
  const stands = ({ state, parts }: Edit) =>
    (state.status === "pending" || state.status === "confirmed") &&
    parts.every(({ board }) => open.includes(board));

  function reverse(from: keyof Stacks, onto: keyof Stacks) {
    const last = stacks[from].findLast(stands);
    if (last === undefined) return undefined;
    return () => {
      const rest = stacks[from].filter((edit) => edit !== last);
      setStacks({ ...stacks, [from]: rest, [onto]: [...stacks[onto], client.undo(last)] });
    };
  }

  return {
    record: (edit) =>
      setStacks(({ done }) => ({ done: [...done, edit].slice(-MAX_UNDOS), undone: [] })),
    undo: reverse("done", "undone"),
    redo: reverse("undone", "done"),
  };
}
