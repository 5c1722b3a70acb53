/**
 * Works out what a berth or crane is called in a later view. An edit records only the names that it
 * adds, removes and reuses, so a new name is inferred from the calls that took it, or from its place.
 */

import {
  berthPlan,
  type Call,
  type Plan,
  type PlanOp,
  type Quay,
} from "@tessera/client/berth-plan";

/** The parts of a board's view that tell how its quay came to be. */
export interface Seen {
  readonly state: Plan;
  readonly seq: number;
  readonly recent: readonly { readonly seq: number; readonly ops: readonly PlanOp[] }[];
  readonly pending: readonly { readonly ops: readonly PlanOp[] }[];
}

/** Gives undefined if the thing has been removed, or if it is unclear which one it has become. */
export type Successor = (name: string) => string | undefined;

export function successorIn(list: keyof Quay, from: Seen, to: Seen): Successor {
  const [before, after] = [from.state[list], to.state[list]];
  if (before === after || JSON.stringify(before) === JSON.stringify(after)) return (name) => name;

  const events = to.recent.filter(({ seq }) => seq > from.seq);
  const hasGap = events.length !== to.seq - from.seq;
  const edits = [...events, ...from.pending, ...to.pending];
  const replaced = new Set(edits.flatMap(({ ops }) => berthPlan.replacedBy?.(ops) ?? []));
  const isReused = (name: string) =>
    replaced.has(`${list === "berths" ? "berth" : "crane"} ${name}`);
  // In the edits that were missed, any name that has changed its place may have been reused.
  const kept = new Set(
    before.filter((name, place) =>
      hasGap ? after[place] === name : after.includes(name) && !isReused(name),
    ),
  );

  const namesOf = (call: Call | undefined) =>
    list === "berths" ? call && [call.berth] : call?.cranes;
  const byCalls = [...from.state.calls.values()].flatMap((call) =>
    paired(namesOf(call), namesOf(to.state.calls.get(call.id))),
  );
  const gapsAfter = gapsOf(after, kept);
  const byPlace = [...gapsOf(before, kept)]
    .flatMap(([previous, names]) => paired(names, gapsAfter.get(previous)))
    .filter(([was, name]) => !hasGap || !(after.includes(was) || before.includes(name)));

  const successors = new Map([...kept].map((name) => [name, name]));
  const taken = new Set(kept);
  for (const [was, name] of [...byCalls, ...byPlace]) {
    if (successors.has(was) || taken.has(name)) continue;
    successors.set(was, name);
    taken.add(name);
  }
  return (name) => successors.get(name);
}

/** Lists of unequal length give no pairs. */
function paired(before: readonly string[] = [], after: readonly string[] = []): [string, string][] {
  return before.length === after.length ? before.map((was, i) => [was, after[i] as string]) : [];
}

/** The runs of names that are not kept, each under the kept name that comes before it. */
function gapsOf(names: readonly string[], kept: ReadonlySet<string>) {
  const gaps = new Map<string | undefined, string[]>();
  let previous: string | undefined;
  for (const name of names) {
    if (kept.has(name)) previous = name;
    else gaps.set(previous, [...(gaps.get(previous) ?? []), name]);
  }
  return gaps;
}
