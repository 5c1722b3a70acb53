/** What a planner has typed into a call's panel. */

import type { Edit } from "@tessera/client";
import { type Amendment, type Call, changesBetween, type Quay } from "@tessera/client/berth-plan";
import { FIELD_BYTES, NAME_BYTES, NOTE_BYTES, tooLong } from "./limits.ts";
import type { PastEdit, Seen } from "./renames.ts";

/** A part of a call that two planners can disagree about. */
export type Topic = Exclude<keyof Amendment, "fields"> | `field ${string}`;

export type Edge = "start" | "end";

/** A berth or crane that the planner chose, whose name is gone or may have passed to another. */
export interface Doubt {
  readonly list: keyof Quay;
  readonly name: string;
  /** The names that it may have now. */
  readonly choices: readonly string[];
}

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
  /** The text in "Add a field". */
  readonly newField: string;
  /** The fields that have been added, and have had no value yet. */
  readonly blankFields: readonly string[];
  readonly isBooking: boolean;
  /** The call as it is being saved, if it is. Typing goes on in `call`. */
  readonly sent?: Call | undefined;
  /** The planner's own moves between boards that have carried the draft here. */
  readonly moves: readonly Edit[];
  /** Whether the call is no longer on the board. Its typing cannot be saved there. */
  readonly isGone: boolean;
  /** The edit that took the call off the board, or may have. Its id may mean another ship since. */
  readonly removal?: PastEdit | "unseen" | undefined;
  /** The planner must answer these before saving. */
  readonly doubts: readonly Doubt[];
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
    newField: "",
    blankFields: [],
    isBooking,
    moves: [],
    isGone: false,
    doubts: [],
    clashes: [],
    remarks: [],
  };
}

export function hasBadTime({ badTimes }: Draft): boolean {
  return (badTimes.start ?? badTimes.end) !== undefined;
}

export function hasTyping(draft: Draft): boolean {
  return (
    hasBadTime(draft) ||
    unfinishedFields(draft).length > 0 ||
    (!draft.isBooking && draft.doubts.length > 0) ||
    Object.keys(changesBetween(draft.base, draft.call)).length > 0
  );
}

/** The names of new fields that have no value. An edit cannot hold them. */
export function unfinishedFields({ blankFields, newField }: Draft): string[] {
  return [...blankFields, newField.trim()].filter(Boolean);
}

/** Returns the draft as it is once its pending save, if any, is confirmed. */
export function sinceSent(draft: Draft): Draft {
  return draft.sent ? { ...draft, base: draft.sent, sent: undefined, isBooking: false } : draft;
}

/** Whether it has typing that is in no edit yet. */
export function hasUnsent(draft: Draft): boolean {
  return hasTyping(sinceSent(draft));
}

export function isMoving({ moves }: Draft): boolean {
  return moves.some(({ state }) => state.status === "pending");
}

/** Returns what must be put right before the draft can be saved, if anything. */
export function problemWith(draft: Draft): string | undefined {
  const { call, badTimes } = draft;
  if (hasBadTime(draft)) {
    const edge = badTimes.start === undefined ? "departure" : "arrival";
    return `The ${edge} is incomplete, or there is no such time.`;
  }
  if (call.vessel !== draft.base.vessel && call.vessel !== "" && call.vessel.trim() === "")
    return "The vessel’s name is only spaces. Give it a name, or empty it to close the berth.";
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
  const blankFields = draft.blankFields.filter((name) => !Object.hasOwn(call.fields ?? {}, name));
  const next = { ...draft, call, blankFields };
  return { ...next, clashes: draft.clashes.filter((it) => isTyped(next, it)) };
}

/** Puts a time into a time's field, or a text that is no time. */
export function timeTypedInto(draft: Draft, edge: Edge, time: number | string): Draft {
  const isTime = typeof time === "number";
  const badTimes = { ...draft.badTimes, [edge]: isTime ? undefined : time };
  return typedInto({ ...draft, badTimes }, isTime ? { [edge]: time } : {});
}

export function isTyped({ base, call, badTimes }: Draft, topic: Topic): boolean {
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
  const doubts = draft.doubts.filter(({ list }) => list !== (topic === "berth" ? "berths" : topic));
  if (name === undefined) return typedInto({ ...draft, doubts }, { [topic]: value });
  const others = Object.entries(draft.call.fields ?? {}).filter(([each]) => each !== name);
  return typedInto(draft, {
    fields: Object.fromEntries(value ? [...others, [name, String(value)]] : others),
  });
}

/** Ends a doubt with one of its choices, or without that crane. */
export function answered(draft: Draft, doubt: Doubt, name: string | undefined): Draft {
  const next = { ...draft, doubts: draft.doubts.filter((each) => each !== doubt) };
  if (doubt.list === "berths") return typedInto(next, { berth: name ?? "" });
  const isWanted = (crane: string) => crane === name || draft.call.cranes.includes(crane);
  return name ? typedInto(next, { cranes: draft.seen.state.cranes.filter(isWanted) }) : next;
}

export function fieldNameOf(topic: Topic): string | undefined {
  return topic.startsWith("field ") ? topic.slice("field ".length) : undefined;
}

export function valueIn(call: Call, topic: Topic): string | number | readonly string[] {
  const name = fieldNameOf(topic);
  if (name === undefined) return call[topic as Exclude<Topic, `field ${string}`>];
  return new Map(Object.entries(call.fields ?? {})).get(name) ?? "";
}

export function differ(a: Call, b: Call, topic: Topic): boolean {
  return JSON.stringify(valueIn(a, topic)) !== JSON.stringify(valueIn(b, topic));
}
