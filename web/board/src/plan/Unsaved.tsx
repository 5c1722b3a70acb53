import { PencilLine } from "lucide-react";
import { useSyncExternalStore } from "react";
import { titleOf } from "../shell/directory.ts";
import { go, type Route } from "../shell/route.ts";
import { nameOf } from "./describe.ts";
import { hasUnsent } from "./draft.ts";
import type { Editor } from "./editor.ts";
import { isUnsent } from "./quay-typing.ts";

/** A button for each form that was left with typing in it, which opens that form again. */
export function Unsaved({ editor, route }: { editor: Editor; route: Route }) {
  const { drafts, selection } = editor;
  const isOpen = (board: string) => route.boards.includes(board);
  const calls = useSyncExternalStore(drafts.subscribe, drafts.current)
    .filter(hasUnsent)
    .filter(
      ({ board, call }) =>
        !(isOpen(board) && selection?.board === board && selection.id === call.id),
    )
    .map(({ board, call }) => ({
      key: `${board}/${call.id}`,
      board,
      name: nameOf(call),
      show() {
        editor.select({ id: board }, call.id);
        editor.reveal(board, call);
      },
    }));
  const quays = [...editor.quayDrafts]
    .filter(([, quay]) => isUnsent(quay))
    .map(([board]) => ({
      key: board,
      board,
      name: "the quay",
      show: () => editor.setEquipping(board),
    }));
  return [...calls, ...quays].map(({ key, board, name, show }) => (
    <button
      key={key}
      type="button"
      className="button unsaved"
      title={`${name} on ${titleOf(board)}`}
      onClick={() => {
        if (!isOpen(board)) go({ ...route, boards: [board] });
        show();
      }}
    >
      <PencilLine size={14} /> <span>Unsaved: {name}</span>
    </button>
  ));
}
