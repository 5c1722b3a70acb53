/** How a draft follows its board. Where the page cannot know what has happened, the planner is asked. */

import { type Call, changesBetween, type Quay } from "@tessera/client/berth-plan";
import {
  type Doubt,
  type Draft,
  differ,
  hasTyping,
  isMoving,
  isTyped,
  type Topic,
  typedInto,
} from "./draft.ts";
import { freshId, rebased } from "./moves.ts";
import { editsBetween, keptIn, type Seen } from "./renames.ts";

/**
 * Returns the draft as it stands in a later view. A draft that is being saved stays as it is: the
 * view shows its own pending edit, which would leave it nothing to keep if that is rejected.
 */
export function followed(draft: Draft, view: Seen): Draft {
  if (draft.sent || draft.seen === view || view.seq < 0) return draft;
  const { base, call, seen } = draft;
  if (call.id !== base.id) return draft;
  const stored = view.state.calls.get(base.id);
  const removal = draft.isBooking ? undefined : removalOf(draft, view, stored);
  const wasOffBoard = isMoving(draft) || (removal && (removal !== "unseen" || hasTyping(draft)));
  // A pending version comes from the planner's own edit of the call that the draft has.
  const mayBeAnother = wasOffBoard && (draft.isGone || (stored?.version ?? 0) >= 0);

  if (stored && (!mayBeAnother || isSameStay(base, stored))) {
    const keptCranes = keptIn("cranes", seen, view);
    // Cranes are merged one by one, unless the two sets were chosen for different berths, or it is
    // unknown which crane the planner took away.
    const areRivals =
      call.berth !== base.berth ||
      stored.berth !== base.berth ||
      base.cranes.some((crane) => !call.cranes.includes(crane) && !keptCranes.has(crane));
    const next = {
      ...doubted(draft, view, areRivals),
      isGone: false,
      // A pending edit that brings the call back may yet lose its id to another ship.
      removal: stored.version < 0 ? removal : undefined,
    };
    return stored === base ? next : merged(next, stored, areRivals);
  }
  const next = doubted(draft, view, false);
  if (draft.isBooking || isMoving(draft)) return next;
  const gone = { ...next, removal, isGone: true };
  return stored ? withoutId(gone) : gone;
}

/** Frees the id of a call that is gone for another ship that has taken it. */
export function withoutId(draft: Draft): Draft {
  return { ...draft, call: { ...draft.call, id: freshId() } };
}

function removalOf(draft: Draft, view: Seen, stored: Call | undefined): Draft["removal"] {
  const { edits, hasGap } = editsBetween(draft.seen, view);
  const cancelling = edits.findLast(({ ops }) =>
    ops.some((op) => op.op === "cancel" && op.id === draft.base.id),
  );
  const mayBeMissed = hasGap && !(stored && isSameStay(draft.base, stored));
  // Once the call is gone, a further cancellation is that of another ship.
  const known = draft.isGone ? (draft.removal ?? cancelling) : (cancelling ?? draft.removal);
  return known ?? (mayBeMissed ? "unseen" : undefined);
}

/** Whether two calls are one visit of one ship, as after the undo of a cancellation. */
export function isSameStay(a: Call, b: Call): boolean {
  return a.vessel === b.vessel && a.start < b.end && b.start < a.end;
}

/** Replaces each berth and crane that the planner chose, and that has lost its name, by a question. */
function doubted(draft: Draft, seen: Seen, areRivals: boolean): Draft {
  const { base, call, isBooking } = draft;
  if (
    seen.state.berths === draft.seen.state.berths &&
    seen.state.cranes === draft.seen.state.cranes
  )
    return { ...draft, seen };
  const isWhole = isBooking || (areRivals && differ(base, call, "cranes"));
  const chosen: Quay = {
    berths: call.berth !== "" && (isBooking || call.berth !== base.berth) ? [call.berth] : [],
    cranes: call.cranes.filter((crane) => isWhole || !base.cranes.includes(crane)),
  };
  const lost: Record<keyof Quay, string[]> = { berths: [], cranes: [] };
  const doubts = (["berths", "cranes"] as const).flatMap((list): Doubt[] => {
    const kept = keptIn(list, draft.seen, seen);
    const fresh = seen.state[list].filter((name) => !kept.has(name));
    lost[list] = chosen[list].filter((name) => !kept.has(name));
    const earlier = draft.doubts.filter((doubt) => doubt.list === list);
    return [
      ...earlier.map((doubt) => ({
        ...doubt,
        choices: [...doubt.choices.filter((name) => kept.has(name)), ...fresh],
      })),
      ...lost[list].map((name) => ({ list, name, choices: fresh })),
    ];
  });
  const without = (each: Call): Call => ({
    ...each,
    berth: lost.berths.includes(each.berth) ? "" : each.berth,
    cranes: each.cranes.filter((crane) => !lost.cranes.includes(crane)),
  });
  return { ...draft, seen, doubts, base: isBooking ? without(base) : base, call: without(call) };
}

function merged(draft: Draft, stored: Call, areRivals: boolean): Draft {
  const { base, call } = draft;
  const typed = changesBetween(base, call);
  const cranes = areRivals && typed.cranes && { cranes: typed.cranes };
  const clashes = clashesOf(draft, stored, areRivals ? ["berth", "cranes"] : ["berth"]);
  return typedInto(
    { ...draft, base: stored, call: stored, isBooking: false, clashes },
    { ...rebased(typed, base, stored), ...cranes },
  );
}

/** Puts a draft's typing into that of another call, where its berth and cranes mean nothing. */
export function carried(draft: Draft, onto: Draft): Draft {
  const { base, call } = draft;
  const { berth, cranes, ...portable } = changesBetween(base, call);
  const hasChosen = berth !== undefined || cranes || draft.doubts.length > 0;
  return typedInto(
    {
      ...onto,
      badTimes: { ...onto.badTimes, ...draft.badTimes },
      newField: draft.newField || onto.newField,
      blankFields: [...new Set([...onto.blankFields, ...draft.blankFields])],
      clashes: [...new Set([...onto.clashes, ...clashesOf(draft, onto.base, [])])],
      remarks: hasChosen ? ["The move has set the berth and cranes."] : [],
    },
    rebased(portable, base, onto.call),
  );
}

function clashesOf(draft: Draft, stored: Call, ofQuay: readonly Topic[]): Topic[] {
  const { base, call } = draft;
  const topics: Topic[] = [
    ...(["vessel", "start", "end", "note"] as const),
    ...ofQuay,
    ...Object.keys({ ...base.fields, ...call.fields }).map((name) => `field ${name}` as const),
  ];
  const both = topics.filter((it) => isTyped(draft, it) && differ(base, stored, it));
  return [...new Set([...draft.clashes, ...both])];
}
