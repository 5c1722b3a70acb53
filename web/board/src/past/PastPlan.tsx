import type { Applied, Moment } from "@tessera/client";
import type { PlanOp } from "@tessera/client/berth-plan";
import { useClient } from "@tessera/client/react";
import { useCallback, useMemo, useState } from "react";
import type { Viewport } from "../chart/geometry.ts";
import { zoneOf } from "../chart/time.ts";
import { callsNamedBy } from "../plan/moves.ts";
import { titleOf } from "../shell/directory.ts";
import { planIn, puttingBack, undoing } from "./changes.ts";
import { useLoaded } from "./loaded.ts";
import type { Proposed } from "./Preview.tsx";
import { Sheet } from "./Sheet.tsx";
import { StillChart, showing } from "./StillChart.tsx";

/** A board at some moment, and the edit that led to it if the user came from there. */
export interface Visit {
  readonly board: string;
  readonly moment: Moment;
  readonly edit?: Applied<PlanOp>;
}

interface Props {
  readonly visit: Visit;
  readonly view: Viewport;
  readonly mayWrite: boolean;
  onPropose(proposed: Proposed): void;
  onClose(): void;
}

/** A read-only chart of the plan as it was, from which it can be put back. */
export function PastPlan({ visit, mayWrite, onPropose, onClose, ...props }: Props) {
  const client = useClient();
  const { board, moment, edit } = visit;
  const marked = useMemo(() => callsNamedBy(edit?.ops ?? []), [edit]);
  const { value: past, error } = useLoaded(
    useCallback(async () => {
      const { seq, time, state } = await client.readAt(board, moment);
      return { seq, time, plan: planIn(state) };
    }, [client, board, moment]),
  );
  const [view, setView] = useState<Viewport>();
  const title = titleOf(board);
  return (
    <Sheet title={`${title} as it was`} onClose={onClose}>
      {past ? (
        <>
          <StillChart
            plan={past.plan}
            marked={marked}
            view={view ?? showing(props.view, past.plan.calls.get(marked[0] ?? ""))}
            onView={setView}
          />
          <footer>
            <output>
              After edit {past.seq}
              {past.time > 0 && `, ${zoneOf(past.plan).moment(past.time / 1000)}`}
            </output>
            {edit && (
              <button
                type="button"
                className="button"
                disabled={!mayWrite}
                onClick={() =>
                  onPropose({
                    title: `Undo edit ${edit.seq} of ${title}`,
                    action: "Undo the edit",
                    prepare: () => undoing(client, edit),
                  })
                }
              >
                Undo this edit…
              </button>
            )}
            <button
              type="button"
              className="button"
              disabled={!mayWrite}
              onClick={() =>
                onPropose({
                  title: `Put ${title} back to edit ${past.seq}`,
                  action: "Put back",
                  prepare: () => puttingBack(client, board, past.seq),
                })
              }
            >
              Put back…
            </button>
          </footer>
        </>
      ) : error ? (
        <p className="notice warn" role="alert">
          That plan can’t be shown: {error}.
        </p>
      ) : (
        <p role="status">Reading the plan…</p>
      )}
    </Sheet>
  );
}
