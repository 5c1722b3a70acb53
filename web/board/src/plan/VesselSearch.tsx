import { type Applied, authorOf } from "@tessera/client";
import type { Call, PlanOp } from "@tessera/client/berth-plan";
import { Ship } from "lucide-react";
import { useMemo, useState } from "react";
import { flushSync } from "react-dom";
import { useSearchElsewhere } from "../catalog/elsewhere.ts";
import { useMarkedBoards } from "../catalog/listing.ts";
import { type Zone, zoneOf } from "../chart/time.ts";
import { SEARCHED_EDITS, useCancelled } from "../past/cancelled.ts";
import type { Visit } from "../past/PastPlan.tsx";
import { titleOf } from "../shell/directory.ts";
import { Picker } from "../shell/Picker.tsx";
import { count } from "../shell/widgets.tsx";
import { useReading } from "./boards.ts";
import { nameOf } from "./describe.ts";
import type { Editor } from "./editor.ts";
import { findVessels } from "./vessels.ts";

interface Props {
  readonly editor: Editor;
  /** Opens another board, and selects this call on it. */
  onElsewhere(board: string, call: string): void;
  onVisit(visit: Visit): void;
  onClose(): void;
}

interface Row {
  readonly id: string;
  readonly call: Call;
  readonly zone: Zone | undefined;
  /** The edit that cancelled the call, if one has. */
  readonly edit?: Applied<PlanOp>;
}

/** Searches the open boards and their latest cancellations here, and all others on the servers. */
export function VesselSearch({ editor, onElsewhere, onVisit, onClose }: Props) {
  const { boards } = editor;
  const [query, setQuery] = useState("");
  const unread = useReading(boards, () =>
    boards.flatMap((board) => (board.current().readOnly ? titleOf(board.id) : [])).join(" and "),
  );
  // The list follows the query and not the plans, so that a row does not move as it is picked.
  // Only a board that has just been read is searched again.
  const here = useMemo(() => {
    const all = boards.flatMap((board) => {
      const plan = board.current().state;
      return [...plan.calls.values()].map((call) => ({ id: board.id, call, zone: zoneOf(plan) }));
    });
    return findVessels(all, query, Date.now() / 1000);
  }, [boards, query, unread]);
  const elsewhere = useSearchElsewhere(query);
  const marked = useMarkedBoards();
  const isCopy = (id: string) => marked.get(id)?.labels.copiedFrom !== undefined;
  const isClosed = (id: string) => !boards.some((board) => board.id === id);
  const others = (elsewhere.found?.matches ?? [])
    .filter(({ board, call }) => isClosed(board) && typeof call?.start === "number")
    .map(({ board, call }) => ({ id: board, call, zone: undefined }));
  const past = useCancelled(boards, query.trim() !== "");
  const isReadingPast = !past.value && !past.error;
  const cancelled = findVessels(past.value ?? [], query, Date.now() / 1000).map((it) => {
    const board = boards.find(({ id }) => id === it.edit.board);
    return { ...it, id: it.edit.board, zone: zoneOf(board?.current().state) };
  });
  const found: Row[] = [...here, ...others, ...cancelled];
  const { settled = true, truncated = false, unavailable = [] } = elsewhere.found ?? {};
  const isPartial = elsewhere.hasFailed || !settled || unavailable.length > 0;
  const footer = [
    `${count(here.length, "call")} on ${boards.map(({ id }) => titleOf(id)).join(" and ")}`,
    elsewhere.isLoading && "searching the other boards…",
    elsewhere.found && `${truncated ? "at least " : ""}${others.length} on other boards`,
    cancelled.length > 0 &&
      `${cancelled.length} cancelled in the last ${count(SEARCHED_EDITS, "edit")}`,
    past.error && "cancelled calls could not be searched",
    isPartial && "some boards could not be searched",
  ];
  return (
    <Picker
      {...{ query, found, onClose }}
      label="Find a vessel"
      prompt="Vessel, note or field"
      isLoading={
        here.length === 0 && (elsewhere.isLoading || (others.length === 0 && isReadingPast))
      }
      nothing={
        unread || isPartial
          ? `${unread || "Some boards"} can’t be read now, so a match may be missing.`
          : elsewhere.found
            ? "No call matches. Boards that are not open match only the start of a vessel’s name, or a whole FIELD:VALUE."
            : "No call on the open boards matches."
      }
      footer={footer.filter(Boolean).join(" · ")}
      onQuery={setQuery}
      onPick={({ id, call, edit }) => {
        if (edit)
          return onVisit({
            board: id,
            moment: { seq: edit.seq - 1 },
            cancelled: { id: call.id, edit },
          });
        const board = boards.find((open) => open.id === id);
        if (board === undefined) return onElsewhere(id, call.id);
        // The dialog must close first, since that gives the focus back to the chart that had it.
        flushSync(() => editor.selectFound(board, call.id));
        editor.surfaces.get(id)?.frame.focus();
        editor.reveal(id, board.current().state.calls.get(call.id) ?? call);
      }}
      render={({ id, call, zone, edit }) => (
        <>
          <Ship size={15} />
          <span className="lines">
            <b>{nameOf(call)}</b>
            <small>
              {(boards.length > 1 || !zone) && `${titleOf(id)} · `}
              {call.berth} ·{" "}
              {zone
                ? `${zone.moment(call.start)} ${zone.offsetLabel(call.start)}`
                : dayOf(call.start)}
            </small>
          </span>
          {isCopy(id) && <span className="pill warn">What-if copy</span>}
          {edit && <span className="pill warn">Cancelled by {authorOf(edit)}</span>}
        </>
      )}
    />
  );
}

/** The zone of a board that is not open is unknown, so only the day in the user's own is shown. */
function dayOf(seconds: number): string {
  return new Date(seconds * 1000).toLocaleDateString("en-GB", { dateStyle: "medium" });
}
