import { Ship } from "lucide-react";
import { useMemo, useState } from "react";
import { flushSync } from "react-dom";
import { zoneOf } from "../chart/time.ts";
import { titleOf } from "../shell/directory.ts";
import { Picker } from "../shell/Picker.tsx";
import { count } from "../shell/widgets.tsx";
import { useReading } from "./boards.ts";
import { nameOf } from "./describe.ts";
import type { Editor } from "./editor.ts";
import { findVessels } from "./vessels.ts";

/** Searches the calls of the open boards, and selects the one that is picked. */
export function VesselSearch({ editor, onClose }: { editor: Editor; onClose(): void }) {
  const { boards } = editor;
  const [query, setQuery] = useState("");
  const unread = useReading(boards, () =>
    boards.flatMap((board) => (board.current().readOnly ? titleOf(board.id) : [])).join(" and "),
  );
  // The list follows the query and not the plans, so that a row does not move as it is picked.
  // Only a board that has just been read is searched again.
  const found = useMemo(() => {
    const all = boards.flatMap((board) => {
      const plan = board.current().state;
      return [...plan.calls.values()].map((call) => ({ board, call, zone: zoneOf(plan) }));
    });
    return findVessels(all, query, Date.now() / 1000);
  }, [boards, query, unread]);
  return (
    <Picker
      {...{ query, found, onClose }}
      label="Find a vessel"
      prompt="Vessel, note or field"
      nothing={
        unread
          ? `${unread} can’t be read now, so a match may be missing.`
          : "No call on the open boards matches."
      }
      footer={`${count(found.length, "call")} on ${boards.map(({ id }) => titleOf(id)).join(" and ")}`}
      onQuery={setQuery}
      onPick={({ board, call }) => {
        // The dialog must close first, since that gives the focus back to the chart that had it.
        flushSync(() => editor.selectFound(board, call.id));
        editor.surfaces.get(board.id)?.frame.focus();
        editor.reveal(board.id, board.current().state.calls.get(call.id) ?? call);
      }}
      render={({ board, call, zone }) => (
        <>
          <Ship size={15} />
          <span className="lines">
            <b>{nameOf(call)}</b>
            <small>
              {boards.length > 1 && `${titleOf(board.id)} · `}
              {call.berth} · {zone.moment(call.start)} {zone.offsetLabel(call.start)}
            </small>
          </span>
        </>
      )}
    />
  );
}
