import { type Applied, authorOf } from "@tessera/client";
import type { PlanOp } from "@tessera/client/berth-plan";
import { useHistoryState } from "@tessera/client/react";
import { CalendarClock, History as HistoryIcon, Unplug, X } from "lucide-react";
import { memo, useCallback, useState } from "react";
import { zoneOf } from "../chart/time.ts";
import { useCallsBefore } from "../past/cancelled.ts";
import { useEarlierPage, useEditsOfCall } from "../past/edits.ts";
import type { Visit } from "../past/PastPlan.tsx";
import { titleOf } from "../shell/directory.ts";
import { useLatest, useThrottled } from "../shell/hooks.ts";
import { Avatar, EmptyState, IconButton } from "../shell/widgets.tsx";
import { describeEdit, nameOf } from "./describe.ts";
import type { Editor } from "./editor.ts";
import { callsNamedBy, type PlanBoard } from "./moves.ts";

const USUAL_EDITS = 25;
const MAX_EDITS = 200;
const MAX_NAMES = 20_000;

/** Who did what and when, newest first: on the whole board, or to one call. */
export function History({
  board,
  editor,
  call,
  onAllCalls,
  onVisit,
  onClose,
}: {
  board: PlanBoard;
  editor: Editor;
  call: { readonly id: string; readonly name: string } | undefined;
  onAllCalls(): void;
  onVisit(visit: Visit): void;
  onClose(): void;
}) {
  const [count, setCount] = useState(USUAL_EDITS);
  const live = useHistoryState(board, count);
  const { page, turnToBefore, turnBack } = useEarlierPage(board);
  const ofCall = useEditsOfCall(board, call?.id);
  // Nobody reads a list that changes sixty times a second.
  const calm = useThrottled(live, 250);
  const { edits, status } = ofCall ?? page ?? calm;
  const oldest = edits.at(-1)?.seq ?? 0;
  const showEarlier = () =>
    page || count === MAX_EDITS ? turnToBefore(oldest) : setCount(MAX_EDITS);
  const latest = useLatest(editor);
  const show = useCallback(
    (id: string) => {
      const call = board.current().state.calls.get(id);
      if (call === undefined) return;
      latest.current.select(board, id);
      latest.current.reveal(board.id, call);
    },
    [board, latest],
  );
  return (
    <aside className="panel" aria-label="History">
      <header>
        <div>
          <h2>History</h2>
          <small>{titleOf(board.id)}</small>
        </div>
        <IconButton icon={X} label="Close the history" onClick={onClose} />
      </header>
      {call ? (
        <button type="button" className="button history-turn" onClick={onAllCalls}>
          Only {call.name}. Show all calls
        </button>
      ) : (
        page && (
          <button type="button" className="button history-turn" onClick={turnBack}>
            Show later edits
          </button>
        )
      )}
      {edits.length === 0 && status === "unreadable" ? (
        <EmptyState icon={Unplug} title="The history can’t be read now" />
      ) : edits.length === 0 ? (
        <EmptyState
          icon={HistoryIcon}
          title={status === "loading" ? "Reading the history…" : "No edits to show"}
        />
      ) : (
        <div className="history" key={page?.edits[0]?.seq}>
          <Entries board={board} edits={edits} onShow={show} onVisit={onVisit} />
          {status === "unreadable" && (
            <p className="notice warn">Earlier edits can’t be read now.</p>
          )}
          {!call && edits.length === (page ? MAX_EDITS : count) && oldest > 1 && (
            <button type="button" className="button" onClick={showEarlier}>
              Show earlier edits
            </button>
          )}
        </div>
      )}
    </aside>
  );
}

/** A cancellation gives only an id, so names are remembered from the plan and from bookings. */
const namesByBoard = new WeakMap<PlanBoard, Map<string, string>>();

function knownNames(board: PlanBoard, edits: readonly Applied<PlanOp>[]): Map<string, string> {
  const names = namesByBoard.get(board) ?? new Map<string, string>();
  namesByBoard.set(board, names);
  if (names.size > MAX_NAMES) names.clear();
  for (const op of edits.flatMap((edit) => edit.ops)) {
    if (op.op === "book" && !names.has(op.call.id)) names.set(op.call.id, nameOf(op.call));
  }
  for (const call of board.current().state.calls.values()) names.set(call.id, nameOf(call));
  return names;
}

/** The plan before the oldest edit of an unknown call has all the others that are unknown, too. */
function useNames(board: PlanBoard, edits: readonly Applied<PlanOp>[]) {
  const names = knownNames(board, edits);
  const oldest = edits.findLast(({ ops }) => callsNamedBy(ops).some((id) => !names.has(id)));
  for (const call of useCallsBefore(board, oldest?.seq)) {
    if (!names.has(call.id)) names.set(call.id, nameOf(call));
  }
  return names;
}

/** If the id has been booked again since that edit, returns the name that it had then. */
function formerName(
  edits: readonly Applied<PlanOp>[],
  seq: number,
  id: string,
): string | undefined {
  const bookings = edits.flatMap((edit) =>
    edit.ops.flatMap((op) => (op.op === "book" && op.call.id === id ? { edit, op } : [])),
  );
  if (!bookings.some(({ edit }) => edit.seq > seq)) return undefined;
  const former = bookings.find(({ edit }) => edit.seq < seq);
  return former ? nameOf(former.op.call) : `call ${id}`;
}

interface EntriesProps {
  readonly board: PlanBoard;
  readonly edits: readonly Applied<PlanOp>[];
  onShow(call: string): void;
  onVisit(visit: Visit): void;
}

const Entries = memo(function Entries({ board, edits, onShow, onVisit }: EntriesProps) {
  const names = useNames(board, edits);
  const zone = zoneOf(board.current().state);
  return (
    <ol>
      {edits.map((edit) => {
        const { seq, time, client, subject, ops, with: others } = edit;
        const author = authorOf({ client, subject });
        const { verb, what, detail } = describeEdit(
          ops,
          others,
          (id) => formerName(edits, seq, id) ?? names.get(id) ?? `call ${id}`,
          zone,
        );
        return (
          <li key={seq}>
            <button type="button" onClick={() => onShow(callsNamedBy(ops)[0] ?? "")}>
              <Avatar subject={subject} name={author} />
              <span>
                <b>{author}</b> {verb} <b>{what}</b>
                <small>{detail}</small>
                {time !== undefined && (
                  <time dateTime={new Date(time).toJSON()}>{zone.moment(time / 1000)}</time>
                )}
              </span>
              <code>{seq}</code>
            </button>
            <IconButton
              icon={CalendarClock}
              label={`See the plan after edit ${seq}`}
              onClick={() => onVisit({ board: board.id, moment: { seq } })}
            />
          </li>
        );
      })}
    </ol>
  );
});
