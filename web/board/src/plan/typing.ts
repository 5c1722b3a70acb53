import { useCallback, useEffect, useRef, useState, useSyncExternalStore } from "react";
import { guardLeaving } from "../shell/leaving.ts";
import { hasUnsent } from "./draft.ts";
import { Drafts } from "./drafts.ts";
import type { PlanBoard } from "./moves.ts";
import { isUnsent, type QuayTyping } from "./quay-typing.ts";

/** Keeps the typing of every form, open or not, and warns before the tab would lose it. */
export function useTyping(boards: readonly PlanBoard[]) {
  const [drafts] = useState(() => new Drafts());
  const selection = useSyncExternalStore(drafts.subscribe, drafts.selection);
  const [quayDrafts, setQuayDrafts] = useState<ReadonlyMap<string, QuayTyping>>(new Map());
  // An outcome may come between a key and its render.
  const quays = useRef(quayDrafts);

  useEffect(() => {
    const follow = () => drafts.follow(boards);
    follow();
    const ends = boards.flatMap((board) => [board.subscribe(follow), board.onOwnEdit?.(follow)]);
    return () => {
      for (const end of ends) end?.();
    };
  }, [boards, drafts]);

  useEffect(
    // An edit that is being saved is the client's: see `guardUnstored`.
    () =>
      guardLeaving(
        () => drafts.current().some(hasUnsent) || [...quays.current.values()].some(isUnsent),
      ),
    [drafts],
  );

  const keepQuayDraft = useCallback(
    (board: string, change: (latest: QuayTyping | undefined) => QuayTyping | undefined) => {
      const typing = change(quays.current.get(board));
      const others = [...quays.current].filter(([id]) => id !== board);
      quays.current = new Map(typing ? [...others, [board, typing]] : others);
      setQuayDrafts(quays.current);
      return typing;
    },
    [],
  );

  return { drafts, selection, quayDrafts, keepQuayDraft };
}
