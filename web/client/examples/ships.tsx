import type { Board } from "@tessera/client";
import { berthPlan, cancel, type Plan, type PlanOp } from "@tessera/client/berth-plan";
import { useBoard, useView } from "@tessera/client/react";

export function Quay({ id }: { id: string }) {
  const board = useBoard(id, berthPlan);
  return board && <Ships board={board} />;
}

function Ships({ board }: { board: Board<Plan, PlanOp> }) {
  const { state, readOnly } = useView(board);
  return [...state.calls.values()].map((call) => (
    <button
      key={call.id}
      type="button"
      disabled={readOnly}
      onClick={() => board.edit(cancel(call))}
    >
      {call.version < 0 ? `${call.vessel} (pending)` : call.vessel}
    </button>
  ));
}
