import type { Conflict } from "../../core/model.ts";
import { hashOfValue } from "./digest.ts";
import {
  childOf,
  isArray,
  type Json,
  type JsonArray,
  type PatchOp,
  pointer,
  stepsOf,
} from "./patch.ts";
import { Tree } from "./tree.ts";

/** A request nests at most 64 deep, and its envelope takes some of that. */
const MAX_GUARD_DEPTH = 56;

/**
 * Returns the operations that undo an edit of `before` on `now`, or says what has changed since.
 *
 * Testing the value that the edit wrote is not enough. An index names another element once a
 * colleague has inserted or removed one, and `add` overwrites a member that a colleague has made.
 * Each step is therefore first judged against the document as the edit left it. The servers must
 * come to the same judgement, so the step is then guarded by a `test` of the container on which it
 * rested: JSON Patch has no other way to test a position or an absence.
 */
export function inverseOf(
  before: Json,
  ops: readonly PatchOp[],
  now: Json,
  roomBytes: number,
): PatchOp[] | Conflict {
  const steps: PatchOp[] = [];
  const [left, current] = [new Tree(before), new Tree(now)];
  left.patch(ops, steps);
  const guards = new Guards(roomBytes - bytesOf(steps));
  const undo: PatchOp[] = [];
  for (const step of steps) {
    if (step.op !== "test") {
      const root = current.share();
      const grounds = groundsFor(step, left.share(), root);
      if (grounds === undefined) {
        const message = `"${step.path}" has been changed or moved since`;
        return { reason: "changed", message, hit: [{ kind: "path", id: step.path }] };
      }
      undo.push(...guards.firstThatFits(grounds, root));
    }
    const conflict = current.patch([step]);
    if (conflict) return { ...conflict, reason: "changed" };
    left.patch([step]);
    undo.push(step);
  }
  return undo;
}

/**
 * Returns undefined unless the step means the same in both documents. Otherwise returns the paths
 * whose values show that it does, of which the first is conclusive and the others are smaller.
 */
function groundsFor(step: PatchOp, left: Json, now: Json): string[] | undefined {
  const steps = stepsOf(step.path);
  const upTo = (depth: number) => pointer(...steps.slice(0, depth));
  let [was, is]: (Json | undefined)[] = [left, now];
  for (const [depth, name] of steps.entries()) {
    if (typeof is !== "object" || is === null || isArray(is) !== isArray(was)) return undefined;
    const isAdded = step.op === "add" && depth === steps.length - 1;
    if (isArray(was) && isArray(is)) {
      const [former, present, index] = [was, is, Number(name)];
      if (isAdded && index === 0) return [];
      const anchors = isAdded ? [index - 1, index] : [index];
      const anchor = anchors.find((each) => isInPlace(each, former, present));
      if (anchor === undefined) return undefined;
      if (isAdded) return [upTo(depth), upTo(depth) + pointer(anchor)];
      return steps.slice(depth).map((_, more) => upTo(depth + more));
    }
    if (isAdded) return childOf(is, name) === undefined ? [upTo(depth)] : undefined;
    [was, is] = [childOf(was, name), childOf(is, name)];
  }
  return [];
}

/**
 * Elements have no identity but their value. One counts as the same element if it is unchanged, and
 * if no equal element has come, gone or moved, since it could be mistaken for that one.
 */
function isInPlace(index: number, was: JsonArray, is: JsonArray): boolean {
  const element = was[index];
  if (element === undefined) return false;
  if (isEqual(was, is)) return true;
  const places = (array: JsonArray) =>
    array.flatMap((other, place) => (isEqual(other, element) ? place : [])).join();
  return places(was) === places(is);
}

function isEqual(a: Json, b: Json): boolean {
  if (a === b) return true;
  if (typeof a !== "object" || typeof b !== "object") return false;
  return String(hashOfValue(a)) === String(hashOfValue(b));
}

/** Chooses the `test`s of one undo, which must not make it too large to send. */
class Guards {
  #roomBytes: number;
  /** The containers that were tested whole. Later steps in them need no guard. */
  readonly #tested = new Set<string>();
  readonly #tooLarge = new Set<string>();

  constructor(roomBytes: number) {
    this.#roomBytes = roomBytes;
  }

  firstThatFits(paths: readonly string[], root: Json): PatchOp[] {
    for (const [rank, path] of paths.entries()) {
      if (rank === 0 && this.#tested.has(path)) break;
      if (this.#tooLarge.has(path)) continue;
      const value = stepsOf(path).reduce<Json | undefined>(childOf, root) ?? null;
      const guard: PatchOp[] = [{ op: "test", path, value }];
      const bytes = bytesOf(guard);
      if (bytes <= this.#roomBytes && !isDeeperThan(MAX_GUARD_DEPTH, value)) {
        this.#roomBytes -= bytes;
        if (rank === 0) this.#tested.add(path);
        return guard;
      }
      this.#tooLarge.add(path);
    }
    return [];
  }
}

function bytesOf(ops: readonly PatchOp[]): number {
  return new TextEncoder().encode(JSON.stringify(ops)).length;
}

function isDeeperThan(depth: number, value: Json): boolean {
  if (typeof value !== "object" || value === null) return false;
  return depth === 0 || Object.values(value).some((child) => isDeeperThan(depth - 1, child));
}
