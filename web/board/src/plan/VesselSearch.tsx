import { Ship } from "lucide-react";
import { useMemo, useState } from "react";
import { flushSync } from "react-dom";
import { useSearchElsewhere } from "../catalog/elsewhere.ts";
import { zoneOf } from "../chart/time.ts";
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
  onClose(): void;
}

/** Searches the open boards here, and all others on the servers. */
export function VesselSearch({ editor, onElsewhere, onClose }: Props) {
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
  const isClosed = (id: string) => !boards.some((board) => board.id === id);
  const others = (elsewhere.found?.matches ?? [])
    .filter(({ board, call }) => isClosed(board) && typeof call?.start === "number")
    .map(({ board, call }) => ({ id: board, call, zone: undefined }));
  const found = [...here, ...others];
  const { settled = true, truncated = false, unavailable = [] } = elsewhere.found ?? {};
  const isPartial = elsewhere.hasFailed || !settled || unavailable.length > 0;
  const footer = [
    `${count(here.length, "call")} on ${boards.map(({ id }) => titleOf(id)).join(" and ")}`,
    elsewhere.isLoading && "searching the other boards…",
    elsewhere.found && `${truncated ? "at least " : ""}${others.length} on other boards`,
    isPartial && "some boards could not be searched",
  ];
  return (
    <Picker
      {...{ query, found, onClose }}
      label="Find a vessel"
      prompt="Vessel, note or field"
      isLoading={here.length === 0 && elsewhere.isLoading}
      nothing={
        unread || isPartial
          ? `${unread || "Some boards"} can’t be read now, so a match may be missing.`
          : elsewhere.found
            ? "No call matches."
            : "No call on the open boards matches."
      }
      footer={footer.filter(Boolean).join(" · ")}
      onQuery={setQuery}
      onPick={({ id, call }) => {
        const board = boards.find((open) => open.id === id);
        if (board === undefined) return onElsewhere(id, call.id);
        // The dialog must close first, since that gives the focus back to the chart that had it.
        flushSync(() => editor.selectFound(board, call.id));
        editor.surfaces.get(id)?.frame.focus();
        editor.reveal(id, board.current().state.calls.get(call.id) ?? call);
      }}
      render={({ id, call, zone }) => (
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
        </>
      )}
    />
  );
}

/** The zone of a board that is not open is unknown, so only the day in the user's own is shown. */
function dayOf(seconds: number): string {
  return new Date(seconds * 1000).toLocaleDateString("en-GB", { dateStyle: "medium" });
}
