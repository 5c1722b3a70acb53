/** What to tell a planner when an edit has not gone through. */

import type { Conflict, Edit, Outcome } from "@tessera/client";
import type { Call, Plan, PlanOp } from "@tessera/client/berth-plan";
import { zoneOf } from "../chart/time.ts";
import { titleOf } from "../shell/directory.ts";
import { count } from "../shell/widgets.tsx";
import { describeUnsaved, nameOf, namesIn } from "./describe.ts";
import { callsNamedBy, type PlanBoard, type Proposal, wantedBy } from "./moves.ts";
import type { Obstacle } from "./undo.ts";

export interface Notice {
  readonly title: string;
  readonly detail: string;
  /** Gives up an undo or a redo that is not possible. */
  readonly skip?: () => void;
  /** The edit that it names as not saved. A planner who dismisses that does not mean to undo it. */
  readonly unsaved?: Edit | undefined;
}

interface OnBoard {
  readonly board: string;
  readonly call: Call;
}

/** A notice with something on a chart to point at. */
export interface Rejection extends Notice {
  readonly edit: number;
  readonly board: string;
  /** The conflicting call, or else the edit's own call. */
  readonly anchor: Call;
  readonly hit: Call | undefined;
  readonly berth: string | undefined;
  readonly crane: string | undefined;
  /** Where the edit wanted its call, and where that call is instead. */
  readonly wanted: OnBoard | undefined;
  readonly home: OnBoard | undefined;
}

/** What a conflict names, leaving out the edit's own call. */
export function conflictTargetsOf({ hit }: Conflict, own: string | undefined) {
  const named = (kind: string) =>
    hit.find((thing) => thing.kind === kind && (kind !== "call" || thing.id !== own))?.id;
  return { call: named("call"), berth: named("berth"), crane: named("crane") };
}

export function explain(conflict: Conflict, plan: Plan | undefined, own: Call | undefined): Notice {
  const { call, berth, crane } = conflictTargetsOf(conflict, own?.id);
  const other = call === undefined ? undefined : plan?.calls.get(call);
  // An edit of several calls, such as a rename, can fail over one that is not its first.
  const name = nameOf((call === undefined ? own : other) ?? { vessel: "That call" });
  const zone = zoneOf(plan);
  const piece = berth ? `Berth ${berth}` : crane && `Crane ${crane}`;
  switch (conflict.reason) {
    case "overlap":
      return {
        title: `${piece ?? "That"} is taken`,
        detail: other
          ? `${other.vessel ? `${other.vessel} has it` : `It is closed`} from ${zone.moment(other.start)} to ${zone.moment(other.end)}.`
          : conflict.message,
      };
    case "changed": {
      const [, list] = /^the (berths|cranes) have/.exec(conflict.message) ?? [];
      return {
        title: "Someone was quicker",
        detail: `${list ? `The ${list} have` : `${own || call ? name : "That"} has`} been changed meanwhile. Have a look, and try again.`,
      };
    }
    case "unequipped":
      return {
        title: `${piece ?? "That equipment"} is not available`,
        detail: `${name} would be left without it.`,
      };
    case "missing":
      if (piece) return { title: `${piece} is gone`, detail: "Someone has removed or renamed it." };
      return {
        title: "That call is gone",
        detail: "Someone has cancelled it or moved it to another board.",
      };
    case "exists":
      return piece
        ? { title: `${piece} exists already`, detail: "Someone has added it meanwhile." }
        : {
            title: "Someone was quicker",
            detail: "A call with the same id has been booked there. Have a look, and try again.",
          };
    case "held":
      return {
        title: "A move is under way",
        detail: "Another planner’s move between boards holds this. Try again in a moment.",
      };
    case "aborted":
      return {
        title: "The other board did not answer",
        detail: "Nothing was changed on either board. Try again in a moment.",
      };
    default:
      return { title: "That edit was rejected", detail: conflict.message };
  }
}

export function troubleOf(
  edit: Edit,
  outcome: Exclude<Outcome, { status: "confirmed" }>,
  open: readonly PlanBoard[],
): Notice | Rejection {
  if (outcome.status === "failed")
    return { title: "That edit was not saved", detail: outcome.message };
  if (outcome.status === "unknown") {
    return {
      title: "That edit may or may not be saved",
      detail: `The history will tell. ${outcome.message}`,
    };
  }
  const planOf = (id: string) => open.find((board) => board.id === id)?.current().state;
  let wanted: OnBoard | undefined;
  let home: OnBoard | undefined;
  for (const { board, ops } of edit.parts as readonly { board: string; ops: readonly PlanOp[] }[]) {
    const plan = planOf(board);
    const target = plan && wantedBy(ops, plan);
    const source = plan?.calls.get(callsNamedBy(ops.filter((op) => op.op !== "book"))[0] ?? "");
    wanted ??= target && { board, call: target };
    home ??= source && { board, call: source };
  }
  const plan = planOf(outcome.board);
  const own = [home, wanted].find((each) => each?.board === outcome.board)?.call;
  const notice = explain(outcome, plan, own);
  const { call, berth, crane } = conflictTargetsOf(outcome, own?.id);
  const hit = call === undefined ? undefined : plan?.calls.get(call);
  const anchor = hit ?? own;
  if (anchor === undefined) return notice;
  return {
    ...notice,
    edit: edit.id,
    board: outcome.board,
    anchor,
    hit,
    berth,
    crane: berth ? undefined : crane,
    wanted,
    home,
  };
}

/** Adds which edit it was, for a planner who may read the notice much later. */
export function withEdit(
  { title, detail }: Notice,
  edit: Edit,
  open: readonly PlanBoard[],
): Notice {
  const plan = open.find(({ id }) => id === edit.parts.at(-1)?.board)?.current().state;
  return { title, detail: `${describeUnsaved(edit, namesIn(plan))}. ${detail}` };
}

export function explainObstacle(obstacle: Obstacle, open: readonly PlanBoard[]): Notice {
  switch (obstacle.kind) {
    case "unsaved": {
      const title = "There is nothing to take back";
      return withEdit(
        { title, detail: "Skip it to reach the edit before it." },
        obstacle.edit,
        open,
      );
    }
    case "closed":
      return {
        title: "That edit’s board is closed",
        detail: `Open ${titleOf(obstacle.board)} to take it back. A move needs both of its boards.`,
      };
    case "unknown":
      return { title: "That may already be taken back", detail: "The history will tell." };
    case "waiting":
      return { title: "The last attempt is still pending", detail: "Wait for its answer." };
  }
}

export function berthShortageOf({ to, call }: Proposal): Notice {
  return {
    title: `${titleOf(to.id)} has no berths yet`,
    detail: `Add one there first. ${nameOf(call)} stays where it is.`,
  };
}

export function craneShortageOf({ to, call, was }: Proposal): Notice | undefined {
  if (was === undefined || was.board === to || call.cranes.length >= was.call.cranes.length)
    return undefined;
  return {
    title: `${nameOf(call)} has fewer cranes`,
    detail: `It had ${was.call.cranes.length}, and ${titleOf(to.id)} has ${count(call.cranes.length, "crane")}.`,
  };
}
