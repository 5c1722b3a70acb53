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
}

export function book(call: NewCall): PlanOp {
  return { op: "book", call };
}

/** Rejected as `changed` if someone else has written the call since it was read. */
export function amend(call: Call, set: Amendment): PlanOp {
  return { op: "amend", id: call.id, ifVersion: call.version, set };
}

/** Rejected as `changed` if someone else has written the call since it was read. */
export function cancel(call: Call): PlanOp {
  return { op: "cancel", id: call.id, ifVersion: call.version };
}
