/** Turns a user's gesture into a proposed call, and the proposal into an edit. It sends nothing. */

import type { Board, BoardView, Part } from "@tessera/client";
import {
  type Amendment,
  amend,
  book,
  type Call,
  cancel,
  changesBetween,
  type Plan,
  type PlanOp,
  type Quay,
  withQuayGuard,
} from "@tessera/client/berth-plan";
import type { Grip, Spot, Stay } from "../chart/geometry.ts";
import { HOUR } from "../chart/time.ts";

export type PlanBoard = Board<Plan, PlanOp>;
export type PlanView = BoardView<Plan, PlanOp>;

/** A call as a planner wants it. */
export interface Proposal {
  readonly to: PlanBoard;
  readonly call: Call;
  /** The lists in which the planner saw the call's berth and cranes. They guard the edit. */
  readonly quay: Quay;
  /** The call as the planner saw it, unless it is new. Its version guards the edit. */
  readonly was?: { readonly board: PlanBoard; readonly call: Call } | undefined;
}

const SHORTEST_STAY = HOUR / 2;
const USUAL_STAY = 12 * HOUR;
const USUAL_CRANES = 2;

export function opsOf({ to, call, was }: Proposal): { board: PlanBoard; op: PlanOp }[] {
  if (was?.board === to) {
    const set = changesBetween(was.call, call);
    return Object.keys(set).length > 0 ? [{ board: to, op: amend(was.call, set) }] : [];
  }
  const { version: _, ...fields } = call;
  const booking = { board: to, op: book(fields) };
  return was ? [{ board: was.board, op: cancel(was.call) }, booking] : [booking];
}

export function partsOf(proposal: Proposal): Part[] {
  return opsOf(proposal).map(({ board, op }) => board.part(...withQuayGuard(proposal.quay, [op])));
}

export function amended(board: PlanBoard, call: Call, set: Amendment): Proposal {
  return {
    to: board,
    call: { ...call, ...set },
    quay: board.current().state,
    was: { board, call },
  };
}

/**
 * Returns what a planner has changed in a call, as changes of a later version of that call. Cranes
 * and fields are carried over one by one, so that a colleague's changes to the others are kept.
 */
export function rebased(set: Amendment, from: Call, onto: Call): Amendment {
  const changes = changesBetween(from, { ...from, ...set });
  const { cranes, fields } = changes;
  const merged = new Map(Object.entries(onto.fields ?? {}));
  if (fields) {
    const [before, typed] = [new Map(Object.entries(from.fields ?? {})), Object.entries(fields)];
    for (const name of before.keys()) if (!Object.hasOwn(fields, name)) merged.delete(name);
    for (const [name, value] of typed) if (value !== before.get(name)) merged.set(name, value);
  }
  const isKept = (crane: string) => cranes?.includes(crane) || !from.cranes.includes(crane);
  const added = cranes?.filter((crane) => !from.cranes.includes(crane)) ?? [];
  return {
    ...changes,
    ...(cranes && { cranes: [...new Set([...onto.cranes.filter(isKept), ...added])] }),
    ...(fields && { fields: Object.fromEntries(merged) }),
  };
}

export function withCrane(board: PlanBoard, call: Call, crane: string, instead?: string): Proposal {
  const wanted = (each: string) =>
    each === crane || (each !== instead && call.cranes.includes(each));
  return amended(board, call, { cranes: board.current().state.cranes.filter(wanted) });
}

/** A ship cannot have a crane twice, so a bar that is dragged onto another of its own stays put. */
function withCraneInstead(board: PlanBoard, call: Call, crane: string, instead?: string): Proposal {
  return call.cranes.includes(crane)
    ? amended(board, call, {})
    : withCrane(board, call, crane, instead);
}

export function resized(board: PlanBoard, call: Call, edge: "start" | "end", by: number): Proposal {
  return amended(
    board,
    call,
    edge === "start"
      ? { start: Math.min(call.start + by, call.end - SHORTEST_STAY) }
      : { end: Math.max(call.end + by, call.start + SHORTEST_STAY) },
  );
}

/** A ship that changes berth loses its cranes, and gets the same number near the new berth. */
export function moved(
  from: PlanBoard,
  call: Call,
  to: PlanBoard,
  berth: string,
  by: number,
): Proposal {
  const plan = to.current().state;
  const stay = { berth, start: call.start + by, end: call.end + by };
  const stays = to === from && berth === call.berth;
  const own = to === from ? call.id : undefined;
  const cranes = stays ? call.cranes : nearestCranes(plan, stay, call.cranes.length, own);
  // Call ids are unique only within a board, so the other board may already use this one.
  const id =
    to !== from && plan.calls.has(call.id) ? `${call.id.slice(0, 12)}-${freshId()}` : call.id;
  return { to, call: { ...call, ...stay, cranes, id }, quay: plan, was: { board: from, call } };
}

/** To the first berth of the other board that is free then; failing that, to its first. */
export function movedAcross(from: PlanBoard, call: Call, to: PlanBoard): Proposal {
  const plan = to.current().state;
  const taken = new Set(callsDuring(plan, call).map((other) => other.berth));
  const berth = plan.berths.find((each) => !taken.has(each)) ?? plan.berths[0] ?? "";
  return moved(from, call, to, berth, 0);
}

/** Returns undefined while the pointer is not over a valid lane for the dragged item. */
export function dragged(
  from: PlanBoard,
  grip: Grip,
  to: PlanBoard,
  spot: Spot,
  by: number,
): Proposal | undefined {
  switch (grip.part) {
    case "hull":
      return spot.berth === undefined ? undefined : moved(from, grip.call, to, spot.berth, by);
    case "crane":
      return spot.crane === undefined
        ? undefined
        : withCraneInstead(from, grip.call, spot.crane, grip.crane);
    default:
      return resized(from, grip.call, grip.part, by);
  }
}

/** A call to start a booking from: the soonest that fits, or at the given berth and time. */
export function newCall(plan: Plan, time: number, berth?: string): Call {
  const from = Math.floor(time / HOUR) * HOUR;
  const stay = berth === undefined ? soonestGap(plan, from) : gapAt(plan, berth, from);
  const cranes = nearestCranes(plan, stay, USUAL_CRANES);
  return { id: freshId(), vessel: "", note: "", version: 0, cranes, ...stay };
}

function callsAt(plan: Plan, berth: string): Call[] {
  return [...plan.calls.values()]
    .filter((call) => call.berth === berth)
    .sort((a, b) => a.start - b.start);
}

function gapAt(plan: Plan, berth: string, time: number): Stay {
  let start = time;
  for (const call of callsAt(plan, berth)) {
    if (call.start > start) return { berth, start, end: Math.min(call.start, start + USUAL_STAY) };
    start = Math.max(start, call.end);
  }
  return { berth, start, end: start + USUAL_STAY };
}

function soonestGap(plan: Plan, time: number): Stay {
  const gaps = plan.berths.map((berth) => {
    let start = time;
    for (const call of callsAt(plan, berth)) {
      if (call.start < start + USUAL_STAY) start = Math.max(start, call.end);
    }
    return { berth, start, end: start + USUAL_STAY };
  });
  return gaps.reduce((best, gap) => (gap.start < best.start ? gap : best));
}

export function callsDuring(plan: Plan, stay: Stay, except?: string): Call[] {
  return [...plan.calls.values()].filter(
    (call) => call.id !== except && call.start < stay.end && stay.start < call.end,
  );
}

/** Cranes are taken to stand along the quay in the order listed, as berths do. Free ones go first. */
function nearestCranes(plan: Plan, stay: Stay, count: number, except?: string): string[] {
  const busy = new Set(callsDuring(plan, stay, except).flatMap((call) => call.cranes));
  const abreast =
    ((plan.berths.indexOf(stay.berth) + 0.5) / plan.berths.length) * plan.cranes.length - 0.5;
  const chosen = plan.cranes
    .map((crane, place) => ({
      crane,
      place,
      cost: Math.abs(place - abreast) + (busy.has(crane) ? plan.cranes.length : 0),
    }))
    .sort((a, b) => a.cost - b.cost)
    .slice(0, count);
  return chosen.sort((a, b) => a.place - b.place).map(({ crane }) => crane);
}

export function freshId(): string {
  return Array.from(crypto.getRandomValues(new Uint32Array(2)), (n) => n.toString(36)).join("");
}

export function callsNamedBy(ops: readonly PlanOp[]): string[] {
  return ops.flatMap((op) => (op.op === "equip" ? [] : op.op === "book" ? op.call.id : op.id));
}

/** The first call that these operations would write, as they would leave it. */
export function wantedBy(ops: readonly PlanOp[], plan: Plan): Call | undefined {
  for (const op of ops) {
    if (op.op === "book") return { vessel: "", note: "", cranes: [], version: 0, ...op.call };
    const call = op.op === "amend" && plan.calls.get(op.id);
    if (call) return { ...call, ...op.set };
  }
  return undefined;
}
