import { authorOf } from "@tessera/client";
import type { Call } from "@tessera/client/berth-plan";
import { useCallback } from "react";
import { zoneOf } from "../chart/time.ts";
import type { PlanBoard } from "../plan/moves.ts";
import { useLoaded } from "./loaded.ts";

/** Says who last changed a call and when, if the history still has that edit. */
export function LastChange({ board, call: { version } }: { board: PlanBoard; call: Call }) {
  const { value: edit } = useLoaded(
    useCallback(async () => {
      const recent = board.current().recent.find(({ seq }) => seq === version);
      if (recent || version <= 0) return recent;
      return (await board.history(version - 1, 1)).find(({ seq }) => seq === version);
    }, [board, version]),
  );
  if (!edit) return null;
  const when = edit.time ? `, ${zoneOf(board.current().state).moment(edit.time / 1000)}` : "";
  return <span data-testid="last-change">{` by ${authorOf(edit)}${when}`}</span>;
}
