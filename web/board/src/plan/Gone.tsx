import { titleOf } from "../shell/directory.ts";
import { useReading } from "./boards.ts";
import { nameOf } from "./describe.ts";
import { type Draft, draftFor } from "./draft.ts";
import type { Editor } from "./editor.ts";
import { isSameStay } from "./following.ts";

/** Says that a draft has lost its call, and offers the calls that may be the same one. */
export function Gone({ draft, editor }: { draft: Draft; editor: Editor }) {
  const { base, removal } = draft;
  useReading(editor.boards, () => editor.boards.map((board) => board.current().seq).join());
  const candidates = editor.boards.flatMap((board) =>
    [...board.current().state.calls.values()]
      .filter(
        (call) =>
          isSameStay(base, call) ||
          (removal === "unseen" && board.id === draft.board && call.id === base.id),
      )
      .map((call) => ({ board, call })),
  );
  const others = removal === "unseen" ? [] : (removal?.with ?? []);
  const mayBeThere = removal === "unseen" && candidates.length > 0;
  return (
    <section className="notice warn clash" aria-label="Gone">
      <span>
        <b>
          {mayBeThere
            ? "This call has been changed or replaced."
            : `This call has left ${titleOf(draft.board)}.`}
        </b>{" "}
        {others.length > 0
          ? `Look for it on ${others.map(titleOf).join(" or ")}.`
          : mayBeThere
            ? "The page has missed the edits that tell which."
            : "It has been cancelled, moved or replaced."}{" "}
        Your typing is kept until you discard it.
      </span>
      <div>
        {candidates.map(({ board, call }) => (
          <button
            key={`${board.id}/${call.id}`}
            type="button"
            className="button"
            onClick={() => editor.drafts.carry(draft, draftFor(board.id, board.current(), call))}
          >
            Continue with {nameOf(call)} on {titleOf(board.id)}
          </button>
        ))}
      </div>
    </section>
  );
}
