/** Calls that are no longer on a board. A cancellation gives only an id, so they come from its past. */

import { type Applied, type Client, lastEdits } from "@tessera/client";
import { berthPlan, type Call, type PlanOp } from "@tessera/client/berth-plan";
import { useClient } from "@tessera/client/react";
import { useCallback } from "react";
import type { PlanBoard } from "../plan/moves.ts";
import { planIn } from "./changes.ts";
import { useLoaded } from "./loaded.ts";

export const SEARCHED_EDITS = 2000;

export interface Cancelled {
  readonly call: Call;
  readonly edit: Applied<PlanOp>;
}

const idsCancelledBy = ({ ops }: Applied<PlanOp>) =>
  ops.flatMap((op) => (op.op === "cancel" ? op.id : []));

/** Leaves out ships that were moved to another board, or have been booked again. */
async function latelyCancelled(client: Client, board: PlanBoard): Promise<Cancelled[]> {
  const found = new Map<string, Cancelled>();
  let copy: ReturnType<typeof berthPlan.load> | undefined;
  let seq = 0;
  for (const edit of await lastEdits(board, SEARCHED_EDITS, board.current().seq)) {
    const ids = edit.with.length === 0 ? idsCancelledBy(edit) : [];
    if (edit.seq !== seq + 1) copy = undefined;
    seq = edit.seq;
    if (ids.length > 0) {
      copy ??= berthPlan.load((await client.readAt(board.id, { seq: seq - 1 })).state);
      const { calls } = copy.state();
      for (const call of ids.flatMap((id) => calls.get(id) ?? [])) {
        found.set(`${call.id} ${call.vessel}`, { call, edit });
      }
    }
    for (const op of edit.ops) {
      if (op.op === "book") found.delete(`${op.call.id} ${op.call.vessel ?? ""}`);
    }
    copy?.apply(edit.ops, seq);
  }
  return [...found.values()];
}

/** The calls that these boards' latest edits have cancelled. They are read once `isWanted`. */
export function useCancelled(boards: readonly PlanBoard[], isWanted: boolean) {
  const client = useClient();
  return useLoaded(
    useCallback(
      async () =>
        (
          await Promise.all(boards.map((it) => (isWanted ? latelyCancelled(client, it) : [])))
        ).flat(),
      [client, boards, isWanted],
    ),
  );
}

/** The calls that the board had just before this edit. It is empty until they have been read. */
export function useCallsBefore(board: PlanBoard, seq: number | undefined): Iterable<Call> {
  const client = useClient();
  const { value } = useLoaded(
    useCallback(
      async () => seq && planIn((await client.readAt(board.id, { seq: seq - 1 })).state),
      [client, board, seq],
    ),
  );
  return value ? value.calls.values() : [];
}
