import { useEffect, useState } from "react";
import { hasTyping } from "./draft.ts";
import { Drafts } from "./drafts.ts";
import type { PlanBoard, PlanView } from "./moves.ts";
import type { QuayDraft } from "./quay.ts";

/** The form of berths and cranes, and the view that it was filled from. */
export interface QuayTyping {
  readonly seen: PlanView;
  readonly draft: QuayDraft;
  readonly isSaving?: boolean;
  /** Why the last attempt to save it failed. */
  readonly failure?: string;
}

/** Keeps the typing of every form, open or not, and warns before the tab would lose it. */
export function useTyping(
  boards: readonly PlanBoard[],
  selected: { readonly board: string; readonly id: string } | undefined,
) {
  const [drafts] = useState(() => new Drafts());
  const [quayDrafts, setQuayDrafts] = useState<ReadonlyMap<string, QuayTyping>>(new Map());

  useEffect(() => {
    const ends = boards.flatMap((board) => {
      const follow = () => drafts.follow(board);
      follow();
      return [board.subscribe(follow), board.onOwnEdit?.(follow)];
    });
    return () => {
      for (const end of ends) end?.();
    };
  }, [boards, drafts]);

  useEffect(() => {
    const shown = selected && drafts.find(selected.board, selected.id);
    drafts.discard((draft) => draft !== shown && !draft.isSaving && !hasTyping(draft));
  }, [selected, drafts]);

  useEffect(() => {
    // An edit that is being saved is the client's: see `guardUnstored`.
    const warn = (event: Event) => {
      const hasUnsaved = drafts.current().some((draft) => hasTyping(draft) && !draft.isSaving);
      if (hasUnsaved || [...quayDrafts.values()].some((quay) => !quay.isSaving))
        event.preventDefault();
    };
    addEventListener("beforeunload", warn);
    return () => removeEventListener("beforeunload", warn);
  }, [drafts, quayDrafts]);

  return {
    drafts,
    quayDrafts,
    keepQuayDraft(board: string, typing: QuayTyping | undefined) {
      setQuayDrafts((kept) => {
        const others = [...kept].filter(([id]) => id !== board);
        return new Map(typing ? [...others, [board, typing]] : others);
      });
    },
  };
}
