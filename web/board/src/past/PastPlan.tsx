import { type Applied, authorOf, type Client, type Moment } from "@tessera/client";
import type { Plan, PlanOp } from "@tessera/client/berth-plan";
import { useClient } from "@tessera/client/react";
import { ChevronLeft, ChevronRight } from "lucide-react";
import { useCallback, useMemo, useState } from "react";
import type { Viewport } from "../chart/geometry.ts";
import { zoneOf } from "../chart/time.ts";
import { describeEdit, namesIn } from "../plan/describe.ts";
import { callsNamedBy } from "../plan/moves.ts";
import { titleOf } from "../shell/directory.ts";
import { IconButton } from "../shell/widgets.tsx";
import { planIn, puttingBack, undoing } from "./changes.ts";
import { useLoaded } from "./loaded.ts";
import type { Proposed } from "./Preview.tsx";
import { Sheet } from "./Sheet.tsx";
import { StillChart, showing } from "./StillChart.tsx";

/** A board at some moment. */
export interface Visit {
  readonly board: string;
  readonly moment: Moment;
  /** A call that the user has looked for, and the edit that cancelled it just afterwards. */
  readonly cancelled?: { readonly id: string; readonly edit: Applied<PlanOp> };
}

interface Props {
  readonly visit: Visit;
  readonly view: Viewport;
  /** Why the user may not change the board, if that is so. */
  readonly barred: string | undefined;
  onVisit(visit: Visit): void;
  onPropose(proposed: Proposed): void;
  onClose(): void;
}

type Past = Awaited<ReturnType<typeof pastOf>>;

/** The plan is of use even if the edits around it are no longer kept. */
async function pastOf(client: Client, visit: Visit) {
  const { board, moment } = visit;
  const { seq, time, state } = await client.readAt(board, moment);
  const around = await client
    .findEdits<PlanOp>(board, { after: Math.max(0, seq - 1), limit: 2 })
    .catch(() => undefined);
  const edit = around?.events.find((it) => it.seq === seq);
  const before = edit?.ops.some(({ op }) => op === "cancel")
    ? await client.readAt(board, { seq: seq - 1 }).catch(() => undefined)
    : undefined;
  const later = around?.events.find((it) => it.seq > seq)?.seq;
  const plan = planIn(state);
  return { visit, seq, time, plan, edit, later, before: before && planIn(before.state) };
}

/** A read-only chart of the plan as it was, which steps through the edits and can put it back. */
export function PastPlan({ visit, ...props }: Props) {
  const client = useClient();
  const { value, error } = useLoaded(useCallback(() => pastOf(client, visit), [client, visit]));
  // The last plan stays in sight while the next is read.
  const [past, setPast] = useState<Past>();
  if (value && value !== past) setPast(value);
  return (
    <Sheet title={`${titleOf(visit.board)} as it was`} onClose={props.onClose}>
      {past && <Shown {...props} past={past} />}
      {error ? (
        <p className="notice warn" role="alert">
          That plan can’t be shown: {error}.
        </p>
      ) : (
        !past && <p role="status">Reading the plan…</p>
      )}
    </Sheet>
  );
}

function Shown({ past, barred, ...props }: Omit<Props, "visit"> & { past: Past }) {
  const client = useClient();
  const { seq, plan, edit, later, before } = past;
  const { board, cancelled } = past.visit;
  const marked = useMemo(
    () => (cancelled ? [cancelled.id] : callsNamedBy(edit?.ops ?? [])),
    [cancelled, edit],
  );
  const callOf = (id: string) => plan.calls.get(id) ?? before?.calls.get(id);
  const [moved, setMoved] = useState<{ past?: Past; view: Viewport }>({ view: props.view });
  const view = moved.past === past ? moved.view : showing(moved.view, callOf(marked[0] ?? ""));
  const title = titleOf(board);
  const undone = cancelled?.edit ?? edit;
  const stepTo = (seq: number) => props.onVisit({ board, moment: { seq } });
  return (
    <>
      <StillChart
        {...{ plan, marked, view }}
        former={marked.flatMap((id) => (!plan.calls.has(id) && callOf(id)) || [])}
        onView={(view) => setMoved({ past, view })}
      />
      <footer>
        <IconButton
          icon={ChevronLeft}
          label="Before this edit"
          data-repeats
          disabled={seq === 0}
          onClick={() => stepTo(seq - 1)}
        />
        <IconButton
          icon={ChevronRight}
          label="After the next edit"
          data-repeats
          disabled={later === undefined}
          onClick={() => later && stepTo(later)}
        />
        <output>
          {seq === 0 ? "Before the first edit" : `After edit ${seq}`}
          {past.time > 0 && `, ${zoneOf(plan).moment(past.time / 1000)}`}
          {edit && `: ${sentenceOf(edit, before ?? plan)}`}
        </output>
        {undone && (
          <button
            type="button"
            className="button"
            disabled={barred !== undefined}
            title={barred}
            onClick={() =>
              props.onPropose({
                title: `Undo edit ${undone.seq} of ${title}`,
                action: "Undo the edit",
                prepare: () => undoing(client, undone),
              })
            }
          >
            {cancelled ? "Undo the cancellation…" : "Undo this edit…"}
          </button>
        )}
        <button
          type="button"
          className="button"
          disabled={barred !== undefined}
          title={barred}
          onClick={() =>
            props.onPropose({
              title: `Put ${title} back to edit ${seq}`,
              action: "Put back",
              prepare: () => puttingBack(client, board, seq),
            })
          }
        >
          Put back…
        </button>
      </footer>
    </>
  );
}

function sentenceOf(edit: Applied<PlanOp>, plan: Plan): string {
  const { verb, what } = describeEdit(edit.ops, edit.with, namesIn(plan), zoneOf(plan));
  return `${authorOf(edit)} ${verb} ${what}`;
}
