/** What a planner has typed into a call's panel, and how it follows the board until it is saved. */

import { type Amendment, type Call, changesBetween } from "@tessera/client/berth-plan";
import { FIELD_BYTES, NAME_BYTES, NOTE_BYTES, tooLong } from "./limits.ts";
import { rebased } from "./moves.ts";
import { type Seen, successorIn } from "./renames.ts";

/** A part of a call that two planners can disagree about. */
export type Topic = Exclude<keyof Amendment, "fields"> | `field ${string}`;

export type Edge = "start" | "end";

export interface Draft {
  readonly board: string;
  /** The view whose names the draft uses. */
  readonly seen: Seen;
  /** The call as it is in that view. For a booking, it is the call that the page offered. */
  readonly base: Call;
  /** The call as the planner wants it. Its berth is empty if the chosen one is gone. */
  readonly call: Call;
  /** What a time's field holds while that is no time. `call` then has the last time that it held. */
  readonly badTimes: { readonly [edge in Edge]?: string | undefined };
  readonly isBooking: boolean;
  readonly isSaving: boolean;
  /** What has been both typed here and saved by another edit. The planner must choose before saving. */
  readonly clashes: readonly Topic[];
  /** What the page has changed in the draft, in sentences. */
  readonly remarks: readonly string[];
}

export function draftFor(board: string, seen: Seen, call: Call, isBooking = false): Draft {
  return {
    board,
    seen,
    base: call,
    call,
    badTimes: {},
    isBooking,
    isSaving: false,
    clashes: [],
    remarks: [],
  };
}

export function hasBadTime({ badTimes }: Draft): boolean {
  return (badTimes.start ?? badTimes.end) !== undefined;
}

export function hasTyping(draft: Draft): boolean {
  return hasBadTime(draft) || Object.keys(changesBetween(draft.base, draft.call)).length > 0;
}

/** Returns what must be put right before the draft can be saved, if anything. */
export function problemWith(draft: Draft): string | undefined {
  const { call, badTimes } = draft;
  if (hasBadTime(draft)) {
    const edge = badTimes.start === undefined ? "departure" : "arrival";
    return `The ${edge} is incomplete, or there is no such time.`;
  }
  if (call.start >= call.end) return "The departure must come after the arrival.";
  return [
    tooLong("The vessel’s name", call.vessel, NAME_BYTES),
    tooLong("The note", call.note, NOTE_BYTES),
    ...Object.entries(call.fields ?? {}).flatMap(([name, value]) => [
      tooLong(`The name of the field ${name}`, name, NAME_BYTES),
      tooLong(`The field ${name}`, value, FIELD_BYTES),
    ]),
  ].find(Boolean);
}

export function typedInto(draft: Draft, set: Amendment): Draft {
  const call = { ...draft.call, ...set };
  const next = { ...draft, call };
  return { ...next, clashes: draft.clashes.filter((it) => isTyped(next, it)) };
}

/** Puts a time into a time's field, or a text that is no time. */
export function timeTypedInto(draft: Draft, edge: Edge, time: number | string): Draft {
  const isTime = typeof time === "number";
  const badTimes = { ...draft.badTimes, [edge]: isTime ? undefined : time };
  return typedInto({ ...draft, badTimes }, isTime ? { [edge]: time } : {});
}

function isTyped({ base, call, badTimes }: Draft, topic: Topic): boolean {
  return differ(base, call, topic) || (isEdge(topic) && badTimes[topic] !== undefined);
}

function isEdge(topic: Topic): topic is Edge {
  return topic === "start" || topic === "end";
}

/** Ends a clash with the planner's own value, or with the one that has been saved. */
export function decided(draft: Draft, topic: Topic, winner: "typed" | "saved"): Draft {
  if (winner === "typed") return { ...draft, clashes: draft.clashes.filter((it) => it !== topic) };
  if (isEdge(topic)) return timeTypedInto(draft, topic, draft.base[topic]);
  const [name, value] = [fieldNameOf(topic), valueIn(draft.base, topic)];
  if (name === undefined) return typedInto(draft, { [topic]: value });
  const others = Object.entries(draft.call.fields ?? {}).filter(([each]) => each !== name);
  return typedInto(draft, {
    fields: Object.fromEntries(value ? [...others, [name, String(value)]] : others),
  });
}

/**
 * Returns the draft as it stands in a later view. A draft that is being saved stays as it is: the
 * view shows its own pending edit, which would leave it nothing to keep if that is rejected.
 */
export function followed(draft: Draft, view: Seen): Draft {
  if (draft.isSaving || draft.seen === view || view.seq < 0) return draft;
  const next = renamed(draft, view);
  const stored = view.state.calls.get(draft.call.id);
  return stored === undefined || stored === next.base ? next : merged(next, stored);
}

function renamed(draft: Draft, seen: Seen): Draft {
  const berthOf = successorIn("berths", draft.seen, seen);
  const craneOf = successorIn("cranes", draft.seen, seen);
  const { base, call } = draft;
  const news = [
    ...[base.berth, call.berth].map((name) => name && remarkOn("Berth", name, berthOf(name))),
    ...[...base.cranes, ...call.cranes].map((name) => remarkOn("Crane", name, craneOf(name))),
  ].filter(Boolean);
  if (news.length === 0) return { ...draft, seen };
  const withNewNames = (each: Call): Call => ({
    ...each,
    berth: berthOf(each.berth) ?? "",
    cranes: each.cranes.flatMap((crane) => craneOf(crane) ?? []),
  });
  const remarks = [...new Set([...draft.remarks, ...news])];
  return { ...draft, seen, base: withNewNames(base), call: withNewNames(call), remarks };
}

function remarkOn(noun: string, was: string, name: string | undefined): string {
  if (name === was) return "";
  return name === undefined
    ? `${noun} ${was} has been removed or renamed. Check the ${noun.toLowerCase()}s.`
    : `${noun} ${was} is now called ${name}.`;
}

function merged(draft: Draft, stored: Call): Draft {
  const { base, call } = draft;
  const typed = changesBetween(base, call);
  // Cranes are merged one by one, unless the two sets were chosen for different berths.
  const areRivals = call.berth !== base.berth || stored.berth !== base.berth;
  const cranes = areRivals && typed.cranes && { cranes: typed.cranes };
  const topics: Topic[] = [
    ...(["vessel", "berth", "start", "end", "note"] as const),
    ...(areRivals ? (["cranes"] as const) : []),
    ...Object.keys({ ...base.fields, ...call.fields }).map((name) => `field ${name}` as const),
  ];
  const both = topics.filter((it) => isTyped(draft, it) && differ(base, stored, it));
  const clashes = [...new Set([...draft.clashes, ...both])];
  return typedInto(
    { ...draft, base: stored, call: stored, isBooking: false, clashes },
    { ...rebased(typed, base, stored), ...cranes },
  );
}

/** Puts a draft's typing into one on another board, where its berth and cranes mean nothing. */
export function carried({ base, call, clashes, badTimes }: Draft, onto: Draft): Draft {
  const { berth, cranes, ...portable } = changesBetween(base, call);
  const remarks = berth !== undefined || cranes ? ["The move has set the berth and cranes."] : [];
  return typedInto(
    { ...onto, badTimes, clashes: [...new Set([...onto.clashes, ...clashes])], remarks },
    portable,
  );
}

export function fieldNameOf(topic: Topic): string | undefined {
  return topic.startsWith("field ") ? topic.slice("field ".length) : undefined;
}

export function valueIn(call: Call, topic: Topic): string | number | readonly string[] {
  const name = fieldNameOf(topic);
  if (name === undefined) return call[topic as Exclude<Topic, `field ${string}`>];
  return new Map(Object.entries(call.fields ?? {})).get(name) ?? "";
}

function differ(a: Call, b: Call, topic: Topic): boolean {
  return JSON.stringify(valueIn(a, topic)) !== JSON.stringify(valueIn(b, topic));
}
