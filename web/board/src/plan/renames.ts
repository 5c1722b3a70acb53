/**
 * Tells which names of berths or cranes still mean the same thing in a later view. An edit records
 * only the names that it adds, removes and reuses, so nothing tells which one became which.
 */

import type { Applied, Edit } from "@tessera/client";
import { berthPlan, type Plan, type PlanOp, type Quay } from "@tessera/client/berth-plan";

export type PastEdit = Pick<Applied<PlanOp>, "seq" | "ops"> & Partial<Applied<PlanOp>>;

/** The parts of a board's view that tell how its plan came to be. */
export interface Seen {
  readonly state: Plan;
  readonly seq: number;
  readonly recent: readonly PastEdit[];
  readonly pending: readonly { readonly ops: readonly PlanOp[]; readonly edit?: Edit }[];
}

/** Returns the edits between two views, and whether the later view lacks some of them. */
export function editsBetween(from: Seen, to: Seen) {
  const edits = to.recent.filter(({ seq }) => seq > from.seq);
  return { edits, hasGap: edits.length !== to.seq - from.seq };
}

export function keptIn(list: keyof Quay, from: Seen, to: Seen): ReadonlySet<string> {
  const [before, after] = [from.state[list], to.state[list]];
  if (before === after || JSON.stringify(before) === JSON.stringify(after)) return new Set(before);

  const { edits, hasGap } = editsBetween(from, to);
  const replaced = new Set(
    [...edits, ...from.pending, ...to.pending].flatMap(
      ({ ops }) => berthPlan.replacedBy?.(ops) ?? [],
    ),
  );
  const isReused = (name: string) =>
    replaced.has(`${list === "berths" ? "berth" : "crane"} ${name}`);
  // In the edits that were missed, any name that has changed its place may have been reused.
  return new Set(
    before.filter((name, place) =>
      hasGap ? after[place] === name : after.includes(name) && !isReused(name),
    ),
  );
}
