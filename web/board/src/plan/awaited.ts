import { authorOf } from "@tessera/client";
import type { Call } from "@tessera/client/berth-plan";
import { callsNamedBy, type PlanView, wantedBy } from "./moves.ts";

export interface Awaited {
  readonly call: Call;
  readonly caption?: readonly string[];
}

/** Pending edits that the plan does not show: local ones that now conflict, and others' moves. */
export function awaited({ state, pending, held }: PlanView): Awaited[] {
  const byId = new Map<string, Awaited>();
  for (const { ops, client, subject } of held) {
    const wanted = wantedBy(ops, state);
    const call = wanted ?? state.calls.get(callsNamedBy(ops)[0] ?? "");
    // One's own move is on the plan already, as pending.
    if (call === undefined || (state.calls.get(call.id)?.version ?? 0) < 0) continue;
    byId.set(call.id, {
      call,
      caption: [wanted ? "Moving in" : "Moving out", authorOf({ client, subject })],
    });
  }
  for (const { ops, conflict } of pending) {
    const call = conflict && wantedBy(ops, state);
    if (call) byId.set(call.id, { call });
  }
  return [...byId.values()];
}
