/** Remembers which names have passed to another berth or crane, which a plan itself does not show. */

import { isSame } from "./merge.ts";
import type { Plan } from "./plan.ts";

type List = "berths" | "cranes";
type Names = Pick<Plan, List>;

/** How often each name has been reused since a snapshot. */
export interface Reuses extends Readonly<Record<List, ReadonlyMap<string, number>>> {
  readonly snapshot: symbol;
}

const REUSES = new WeakMap<Plan, Reuses>();

/** A plan that no edit has led to counts as a snapshot of its own. */
export function reusesOf(plan: Plan): Reuses {
  const reuses = REUSES.get(plan) ?? { snapshot: Symbol(), berths: new Map(), cranes: new Map() };
  REUSES.set(plan, reuses);
  return reuses;
}

/** Returns the counts after an edit of `plan` that reuses these names. */
export function reusesAfter(plan: Plan, reused: Names): Reuses {
  const before = reusesOf(plan);
  const counted = (list: List) => {
    if (reused[list].length === 0) return before[list];
    const counts = new Map(before[list]);
    for (const name of reused[list]) counts.set(name, (counts.get(name) ?? 0) + 1);
    return counts;
  };
  return { snapshot: before.snapshot, berths: counted("berths"), cranes: counted("cranes") };
}

export function recordReuses(plan: Plan, reuses: Reuses): void {
  REUSES.set(plan, reuses);
}

/**
 * Whether a name may have another bearer now than it had then. If a snapshot came between, the
 * edits are unknown, and any change of the list may have been a renumbering.
 */
export function mayHavePassed(
  list: List,
  name: string,
  then: { readonly names: Names; readonly reuses: Reuses },
  now: Plan,
): boolean {
  const reuses = reusesOf(now);
  return reuses.snapshot === then.reuses.snapshot
    ? reuses[list].get(name) !== then.reuses[list].get(name)
    : reuses[list].has(name) || !isSame(then.names[list], now[list]);
}
