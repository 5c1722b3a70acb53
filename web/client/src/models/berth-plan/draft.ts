import type { Conflict } from "../../core/model.ts";
import * as conflicts from "./conflicts.ts";
import { isSame } from "./merge.ts";
import { type Call, type Equip, type NewCall, type Plan, type PlanOp, reusedBy } from "./plan.ts";

const KINDS = ["berth", "crane"] as const;

/**
 * The tentative result of an edit, kept as an overlay that leaves the plan unchanged. It mirrors
 * the server's `Draft` step by step, so that both give the same reason for a rejection. It does
 * not check size limits or the holds of multi-board edits.
 */
export class Draft {
  /** The calls that the edit names, as it leaves them; undefined if absent. */
  readonly calls = new Map<string, Call | undefined>();
  readonly equipment: Record<conflicts.Kind, readonly string[]>;
  timeZone: string | undefined;
  /** The conflict of the first operation that failed. */
  readonly failure: Conflict | undefined;

  readonly #plan: Plan;
  /** The names that the edit removes, in the order of their first removal. */
  readonly #removed = { berth: new Set<string>(), crane: new Set<string>() };
  /** The names that pass to another berth or crane, which no untouched call may keep. */
  readonly #reused = { berth: new Set<string>(), crane: new Set<string>() };
  /** The calls to which the edit gives a berth, and cranes. */
  readonly #choosing = { berth: new Set<string>(), crane: new Set<string>() };
  readonly #guards = { berth: false, crane: false };

  constructor(plan: Plan, ops: readonly PlanOp[], seq: number) {
    this.#plan = plan;
    this.equipment = { berth: plan.berths, crane: plan.cranes };
    this.timeZone = plan.timeZone;
    this.failure = firstOf(ops, (op) => this.#run(op, seq));
  }

  /** Validates the result. It scans every call of the plan, so use it only for local edits. */
  check(): Conflict | undefined {
    const written = [...this.calls.values()].filter((call) => call !== undefined);
    return (
      this.failure ??
      firstOf(KINDS, (kind) => firstOf(written, (call) => this.#checkChosenNames(call, kind))) ??
      firstOf(written, (call) => (call.start < call.end ? undefined : conflicts.badWindow(call))) ??
      firstOf(KINDS, (kind) => firstOf(written, (call) => this.#checkEquipped(call, kind))) ??
      firstOf(KINDS, (kind) => this.#checkRemovals(kind)) ??
      this.#checkOverlaps(written)
    );
  }

  /** Returns the plan's reused names as the edit leaves them, in list order. */
  reusedNames(kind: conflicts.Kind): readonly string[] | undefined {
    const before = reusedIn(this.#plan, kind);
    if (this.#removed[kind].size === 0) return before;
    const reused = new Set([...(before ?? []), ...this.#reused[kind]]);
    const names = this.equipment[kind].filter((name) => reused.has(name));
    return names.length > 0 ? names : undefined;
  }

  #run(op: PlanOp, seq: number): Conflict | undefined {
    if (op.op === "equip") return this.#equip(op);
    const id = op.op === "book" ? op.call.id : op.id;
    const before = this.#plan.calls.get(id);
    const current = this.calls.has(id) ? this.calls.get(id) : before;
    const chosen = op.op === "book" ? op.call : op.op === "amend" ? op.set : {};
    if (chosen.berth != null) this.#choosing.berth.add(id);
    if (chosen.cranes != null) this.#choosing.crane.add(id);
    if (op.op === "book") {
      if (current) return conflicts.exists("call", id);
      this.calls.set(id, completed(op.call, seq));
      return undefined;
    }
    if (!current) return conflicts.missing("call", id);
    if (op.ifVersion !== undefined && op.ifVersion !== before?.version) {
      const how = `is at version ${before?.version}, not ${op.ifVersion}`;
      return conflicts.changed(id, before ? how : "had no version before this edit");
    }
    this.calls.set(
      id,
      op.op === "amend" ? completed({ ...current, ...given(op.set) }, seq) : undefined,
    );
    return undefined;
  }

  #equip(op: Equip): Conflict | undefined {
    const { berths, cranes, timeZone = "" } = this.#plan;
    if (op.ifBerths && !isSame(op.ifBerths, berths)) return conflicts.quayChanged("berth");
    if (op.ifCranes && !isSame(op.ifCranes, cranes)) return conflicts.quayChanged("crane");
    if ((op.ifTimeZone ?? timeZone) !== timeZone) return conflicts.quayChanged("timeZone");
    this.#guards.berth ||= Boolean(op.ifBerths);
    this.#guards.crane ||= Boolean(op.ifCranes);
    const reused = reusedBy([op]);
    for (const name of reused.berths) this.#reused.berth.add(name);
    for (const name of reused.cranes) this.#reused.crane.add(name);
    if (op.timeZone !== undefined) this.timeZone = op.timeZone || undefined;
    return (
      this.#reequip("berth", op.addBerths ?? [], op.removeBerths ?? [], reused.berths) ??
      this.#reequip("crane", op.addCranes ?? [], op.removeCranes ?? [], reused.cranes)
    );
  }

  /** Adds and then removes, unless a name that is there passes to another piece. */
  #reequip(
    kind: conflicts.Kind,
    add: readonly string[],
    remove: readonly string[],
    reused: readonly string[],
  ) {
    return reused.some((name) => this.equipment[kind].includes(name))
      ? (this.#change(kind, [], remove) ?? this.#change(kind, add, []))
      : this.#change(kind, add, remove);
  }

  #change(kind: conflicts.Kind, add: readonly string[], remove: readonly string[]) {
    if (add.length === 0 && remove.length === 0) return undefined;
    const names = new Set(this.equipment[kind]);
    for (const name of add) {
      if (names.has(name)) return conflicts.exists(kind, name);
      names.add(name);
    }
    for (const name of remove) {
      if (!names.delete(name)) return conflicts.missing(kind, name);
      this.#removed[kind].add(name);
    }
    this.equipment[kind] = [...names];
    return undefined;
  }

  #checkChosenNames(call: Call, kind: conflicts.Kind): Conflict | undefined {
    if (this.#guards[kind] || !this.#choosing[kind].has(call.id)) return undefined;
    const name = needs(call, kind).find((it) => reusedIn(this.#plan, kind)?.includes(it));
    return name === undefined ? undefined : conflicts.reused(kind, name);
  }

  #checkEquipped(call: Call, kind: conflicts.Kind): Conflict | undefined {
    const lacking = needs(call, kind).find((name) => !this.equipment[kind].includes(name));
    return lacking === undefined ? undefined : conflicts.unequipped(call.id, kind, lacking);
  }

  #checkRemovals(kind: conflicts.Kind): Conflict | undefined {
    const gone = [...this.#removed[kind]].filter(
      (name) => this.#reused[kind].has(name) || !this.equipment[kind].includes(name),
    );
    return firstOf(gone, (name) => {
      const [holder] = this.#untouched((call) => needs(call, kind).includes(name));
      return holder && conflicts.unequipped(holder.id, kind, name);
    });
  }

  #checkOverlaps(written: readonly Call[]): Conflict | undefined {
    const rivals = written.map((call, index) => {
      const meets = (other: Call) => other.start < call.end && call.start < other.end;
      const earlier = written.slice(0, index).filter(meets).sort(byStart).reverse();
      return { call, others: [...earlier, ...this.#untouched(meets)] };
    });
    return firstOf(KINDS, (kind) =>
      firstOf(rivals, ({ call, others }) =>
        firstOf(needs(call, kind), (name) => {
          const other = others.find((it) => needs(it, kind).includes(name));
          return other && conflicts.overlap(call, kind, name, other);
        }),
      ),
    );
  }

  /** Those of the plan's calls that the edit leaves alone, earliest first. */
  #untouched(wanted: (call: Call) => boolean): Call[] {
    const calls: Call[] = [];
    for (const call of this.#plan.calls.values()) {
      if (wanted(call) && !this.calls.has(call.id)) calls.push(call);
    }
    return calls.sort(byStart);
  }
}

export function completed(call: NewCall, version: number): Call {
  const { id, berth, start, end } = call;
  const [vessel, cranes, note] = [call.vessel ?? "", call.cranes ?? [], call.note ?? ""];
  const whole = { id, vessel, berth, cranes, start, end, note, version };
  const { fields } = call;
  return fields && Object.keys(fields).length > 0 ? { ...whole, fields } : whole;
}

function given<T extends object>(fields: T): Partial<T> {
  return Object.fromEntries(Object.entries(fields).filter(([, value]) => value != null)) as T;
}

function needs(call: Call, kind: conflicts.Kind): readonly string[] {
  return kind === "berth" ? [call.berth] : call.cranes;
}

function reusedIn(plan: Plan, kind: conflicts.Kind): readonly string[] | undefined {
  return kind === "berth" ? plan.reusedBerths : plan.reusedCranes;
}

function byStart(a: Call, b: Call): number {
  return a.start - b.start;
}

function firstOf<T>(items: readonly T[], judge: (item: T) => Conflict | undefined) {
  for (const item of items) {
    const conflict = judge(item);
    if (conflict) return conflict;
  }
  return undefined;
}
