/** A ship's stay, which holds its berth and cranes over `[start, end)`, in Unix seconds. */
export interface Call {
  readonly id: string;
  /** Empty for a closure. */
  readonly vessel: string;
  readonly berth: string;
  readonly cranes: readonly string[];
  readonly start: number;
  readonly end: number;
  readonly note: string;
  /** The operator's own fields, such as an IMO number. An amendment replaces all of them. */
  readonly fields?: Readonly<Record<string, string>>;
  /**
   * The `seq` of the edit that last wrote it, or a negative number while that edit is pending. Both
   * serve as `ifVersion`: the client puts in the `seq` once it is known.
   */
  readonly version: number;
}

/** A call that no edit has touched is the same object from one plan to the next. */
export interface Plan {
  readonly berths: readonly string[];
  readonly cranes: readonly string[];
  readonly calls: ReadonlyMap<string, Call>;
  /** The port's IANA time zone, such as `Europe/Amsterdam`. The servers do not check the name. */
  readonly timeZone?: string | undefined;
  /**
   * The names that have passed from one berth to another, if any. An edit that gives a call one of
   * them is rejected as `changed` unless it has `ifBerths`: see `withQuayGuard`.
   */
  readonly reusedBerths?: readonly string[] | undefined;
  /** The same for cranes, and `ifCranes`. */
  readonly reusedCranes?: readonly string[] | undefined;
}

export type NewCall = Pick<Call, "id" | "berth" | "start" | "end"> & Partial<Call>;
export type Amendment = Partial<Omit<Call, "id" | "version">>;

export type PlanOp =
  | { readonly op: "book"; readonly call: NewCall }
  | {
      readonly op: "amend";
      readonly id: string;
      readonly ifVersion?: number;
      readonly set: Amendment;
    }
  | { readonly op: "cancel"; readonly id: string; readonly ifVersion?: number }
  | Equip;

export interface Equip {
  readonly op: "equip";
  readonly addBerths?: readonly string[];
  readonly removeBerths?: readonly string[];
  readonly addCranes?: readonly string[];
  readonly removeCranes?: readonly string[];
  /** Sets the plan's time zone. The empty string removes it. */
  readonly timeZone?: string;
  /** The edit is rejected as `changed` unless the plan had these values before it. */
  readonly ifBerths?: readonly string[];
  readonly ifCranes?: readonly string[];
  readonly ifTimeZone?: string;
}

export function book(call: NewCall): PlanOp {
  return { op: "book", call };
}

/** Rejected as `changed` if someone else has written the call since it was read. */
export function amend(call: Call, set: Amendment): PlanOp {
  return madeFrom(call, { op: "amend", id: call.id, ifVersion: call.version, set });
}

/** Rejected as `changed` if someone else has written the call since it was read. */
export function cancel(call: Call): PlanOp {
  return madeFrom(call, { op: "cancel", id: call.id, ifVersion: call.version });
}

/** The calls from which operations have taken their versions. */
const sources = new WeakMap<PlanOp, Call>();

function madeFrom(call: Call, op: PlanOp): PlanOp {
  sources.set(op, call);
  return op;
}

export function isMadeFrom(op: PlanOp, plan: Plan): boolean {
  const call = sources.get(op);
  return call !== undefined && plan.calls.get(call.id) === call;
}

/** Returns the amendment that turns one version of a call into another. */
export function changesBetween(before: Call, after: Call): Amendment {
  const changed = AMENDABLE.filter((name) => textOf(before, name) !== textOf(after, name));
  return Object.fromEntries(changed.map((name) => [name, after[name] ?? {}]));
}

const AMENDABLE = ["vessel", "berth", "cranes", "start", "end", "note", "fields"] as const;

function textOf(call: Call, name: (typeof AMENDABLE)[number]): string {
  if (name !== "fields") return JSON.stringify(call[name]);
  return JSON.stringify(Object.entries(call.fields ?? {}).sort(([a], [b]) => (a < b ? -1 : 1)));
}

/** A plan's berths and cranes, in their order along the quay. */
export type Quay = Pick<Plan, "berths" | "cranes">;

/**
 * Returns the operations with a guard of each list from which they give a call a name. They are then
 * rejected as `changed` if that list is no longer as in `seen`. A name that has passed to
 * another berth or crane can only be used with that guard.
 */
export function withQuayGuard(seen: Quay, ops: readonly PlanOp[]): PlanOp[] {
  const written = ops.map((op) => (op.op === "book" ? op.call : op.op === "amend" ? op.set : {}));
  const lacks = (guard: "ifBerths" | "ifCranes") =>
    !ops.some((op) => op.op === "equip" && op[guard]);
  const guard = {
    ...(written.some(({ berth }) => berth) && lacks("ifBerths") && { ifBerths: seen.berths }),
    ...(written.some(({ cranes }) => cranes?.length) &&
      lacks("ifCranes") && { ifCranes: seen.cranes }),
  };
  return Object.keys(guard).length > 0 ? [...ops, { op: "equip", ...guard }] : [...ops];
}

/** Whether the operation only checks the quay, and changes nothing. */
export function isQuayGuard(op: PlanOp): boolean {
  if (op.op !== "equip") return false;
  const lists = [op.addBerths, op.removeBerths, op.addCranes, op.removeCranes];
  return op.timeZone === undefined && lists.every((names) => !names?.length);
}

const NO_NAMES: Quay = { berths: [], cranes: [] };

/**
 * Returns the operations that turn one pair of lists into another, order included. New equipment
 * goes last, so whatever is out of order is removed and added again. Its calls are unaffected,
 * since an edit is checked only after its last operation. It is rejected as `changed` if a list
 * that it changes is no longer as in `before`.
 *
 * @param reused the names that pass from one berth or crane to another, as in a renumbering. The
 * lists cannot show that, so the operations record it: see `reusedBy`.
 */
export function reequip(before: Quay, after: Quay, reused: Quay = NO_NAMES): Equip[] {
  const [removeBerths, addBerths] = toRelist(before.berths, after.berths, reused.berths);
  const [removeCranes, addCranes] = toRelist(before.cranes, after.cranes, reused.cranes);
  const ops: Equip[] = [];
  if (removeBerths.length + removeCranes.length > 0) {
    ops.push({ op: "equip", removeBerths, removeCranes });
  }
  const { berths, cranes } = reused;
  if (berths.length + cranes.length > 0) {
    ops.push({
      op: "equip",
      addBerths: berths,
      removeBerths: berths,
      addCranes: cranes,
      removeCranes: cranes,
    });
  }
  if (addBerths.length + addCranes.length > 0) ops.push({ op: "equip", addBerths, addCranes });
  const guard = {
    ...(removeBerths.length + addBerths.length > 0 && { ifBerths: before.berths }),
    ...(removeCranes.length + addCranes.length > 0 && { ifCranes: before.cranes }),
  };
  const isMarking = (op: Equip) => op.addBerths && op.removeBerths;
  return ops.map((op, index) => (index === 0 || isMarking(op) ? { ...op, ...guard } : op));
}

/**
 * An operation that guards a list marks a name as reused by both adding and removing it. The servers
 * then reject the edit unless it writes every call that has the name, and record the name.
 */
export function reusedBy(ops: readonly PlanOp[]): Quay {
  const equips = ops.filter((op) => op.op === "equip");
  const both = (added: readonly string[] = [], removed: readonly string[] = []) =>
    added.filter((name) => removed.includes(name));
  return {
    berths: [
      ...new Set(equips.flatMap((op) => (op.ifBerths ? both(op.addBerths, op.removeBerths) : []))),
    ],
    cranes: [
      ...new Set(equips.flatMap((op) => (op.ifCranes ? both(op.addCranes, op.removeCranes) : []))),
    ],
  };
}

function toRelist(
  before: readonly string[],
  after: readonly string[],
  reused: readonly string[],
): [string[], string[]] {
  const removed: string[] = [];
  let kept = 0;
  for (const name of before) {
    if (name === after[kept] && !reused.includes(name)) kept++;
    else removed.push(name);
  }
  return [removed, after.slice(kept)];
}
