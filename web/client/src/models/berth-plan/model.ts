import type { Conflict, Copy, Inverse, Model } from "../../core/model.ts";
import { hashOf, Sum } from "../hash.ts";
import { explain, type Kind } from "./conflicts.ts";
import { completed, Draft } from "./draft.ts";
import { inverseOf, replacedBy } from "./inverse.ts";
import { type Call, isMadeFrom, isQuayGuard, type Plan, type PlanOp, reusedBy } from "./plan.ts";
import { relianceOf } from "./reliance.ts";

export const berthPlan: Model<Plan, PlanOp> = {
  empty: { berths: [], cranes: [], calls: {} },
  idempotent: true,
  explain,
  replacedBy,
  relianceOf,
  isMadeFrom,
  isGuarded: (ops) =>
    ops.every(
      (op) =>
        op.op === "book" || isQuayGuard(op) || ("ifVersion" in op && op.ifVersion !== undefined),
    ),
  load(json) {
    const state = json as Omit<Plan, "calls"> & { calls: Record<string, Call> };
    const { berths, cranes, timeZone, reusedBerths, reusedCranes } = state;
    const calls = new Map<string, Call>();
    let sum = hashOfList("berth", berths)
      .plus(hashOfList("crane", cranes))
      .plus(hashOfTimeZone(timeZone))
      .plus(hashOfReused(state));
    for (const call of Object.values(state.calls)) {
      calls.set(call.id, completed(call, call.version));
      sum = sum.plus(hashOfCall(call));
    }
    return new PlanCopy({ berths, cranes, calls, timeZone, reusedBerths, reusedCranes }, sum);
  },
};

/** A copy-on-write plan: the map is copied only on the first edit after it has been handed out. */
class PlanCopy implements Copy<Plan, PlanOp> {
  #plan: Plan;
  #sum: Sum;
  #ownCalls: Map<string, Call> | undefined;

  constructor(plan: Plan, sum: Sum) {
    this.#plan = plan;
    this.#sum = sum;
  }

  check(ops: readonly PlanOp[]): Conflict | undefined {
    return new Draft(this.#plan, ops, 0).check();
  }

  apply(ops: readonly PlanOp[], seq: number): void {
    const draft = new Draft(this.#plan, ops, seq);
    if (draft.failure) throw new Error(draft.failure.message);
    const calls = this.#ownCalls ?? new Map(this.#plan.calls);
    for (const [id, after] of draft.calls) {
      const before = calls.get(id);
      if (before) this.#sum = this.#sum.minus(hashOfCall(before));
      if (after) this.#sum = this.#sum.plus(hashOfCall(after));
      if (after) calls.set(id, after);
      else calls.delete(id);
    }
    const { berth: berths, crane: cranes } = draft.equipment;
    this.#rehash("berth", this.#plan.berths, berths);
    this.#rehash("crane", this.#plan.cranes, cranes);
    const { timeZone } = draft;
    if (timeZone !== this.#plan.timeZone) {
      this.#sum = this.#sum
        .minus(hashOfTimeZone(this.#plan.timeZone))
        .plus(hashOfTimeZone(timeZone));
    }
    const [reusedBerths, reusedCranes] = [draft.reusedNames("berth"), draft.reusedNames("crane")];
    const after = { berths, cranes, calls, timeZone, reusedBerths, reusedCranes };
    if (reusedBerths !== this.#plan.reusedBerths || reusedCranes !== this.#plan.reusedCranes) {
      this.#sum = this.#sum.minus(hashOfReused(this.#plan)).plus(hashOfReused(after));
    }
    this.#plan = after;
    this.#ownCalls = calls;
  }

  inverse(ops: readonly PlanOp[]): Inverse<Plan, PlanOp> {
    return inverseOf(this.#plan, new Draft(this.#plan, ops, 0), reusedBy(ops));
  }

  hash(): string {
    return this.#sum.toString();
  }

  state(): Plan {
    this.#ownCalls = undefined;
    return this.#plan;
  }

  fork(): PlanCopy {
    return new PlanCopy(this.state(), this.#sum);
  }

  #rehash(kind: Kind, before: readonly string[], after: readonly string[]): void {
    if (before === after) return;
    this.#sum = this.#sum.minus(hashOfList(kind, before)).plus(hashOfList(kind, after));
  }
}

function hashOfList(kind: Kind, names: readonly string[]): Sum {
  return names.reduce((sum, name, i) => sum.plus(hashOf(kind, names[i - 1] ?? "", name)), Sum.ZERO);
}

function hashOfReused({ reusedBerths = [], reusedCranes = [] }: Omit<Plan, "calls">): Sum {
  return [
    ...reusedBerths.map((name) => hashOf("reused", "berth", name)),
    ...reusedCranes.map((name) => hashOf("reused", "crane", name)),
  ].reduce((sum, part) => sum.plus(part), Sum.ZERO);
}

function hashOfTimeZone(name: string | undefined): Sum {
  return name ? hashOf("timeZone", name) : Sum.ZERO;
}

function hashOfCall({ id, vessel, berth, cranes, start, end, note, fields, version }: Call): Sum {
  return Object.entries(fields ?? {}).reduce(
    (sum, [name, value]) => sum.plus(hashOf("field", id, name, value)),
    hashOf("call", id, vessel, berth, cranes.length, ...cranes, start, end, note, version),
  );
}
