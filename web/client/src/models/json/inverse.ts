import type { Conflict, IsReplaced } from "../../core/model.ts";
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
 * Whatever was at one of these paths has been overwritten, removed or moved. An array's element has
 * no identity but its value, so the arrival of one is recorded too.
 */
export function replacedBy(ops: readonly PatchOp[], before?: () => Json): string[] {
  const isCarried = ops.some(
    (op) => hasSource(op) && arrayAround(op.path) !== undefined && !isReordering(op),
  );
  const tree = before && isCarried ? new Tree(before()) : undefined;
  return ops.flatMap((op) => {
    if (op.op === "test") return [];
    const keys = op.op === "move" ? [op.from, op.path] : [op.path];
    const array = arrayAround(op.path);
    if (array !== undefined && op.op !== "remove" && !isReordering(op)) {
      const element = hasSource(op) ? valueAt(tree?.share(), stepsOf(op.from)) : op.value;
      if (element !== undefined) keys.push(arrivalOf(element, array));
    }
    tree?.patch([op]);
    return keys;
  });
}

/** Any other operation may have a member `from` too, which means nothing. */
function hasSource(op: PatchOp): op is Extract<PatchOp, { from: string }> {
  return op.op === "move" || op.op === "copy";
}

function isReordering(op: PatchOp): boolean {
  return op.op === "move" && arrayAround(op.from) === arrayAround(op.path);
}

/** Returns the path of the container, if the last step may be an array's. */
function arrayAround(path: string): string | undefined {
  return /^(.*)\/(\d+|-)$/s.exec(path)?.[1];
}

export function valueAt(root: Json | undefined, steps: readonly string[]): Json | undefined {
  return steps.reduce(childOf, root);
}

function arrivalOf(element: Json, array: string): string {
  return `${hashOfValue(element)} in ${array}`;
}

/**
 * Returns the operations that undo an edit of `before` on `now`, or says what has changed since.
 *
 * Testing the value that the edit wrote is not enough. An index names another element once a
 * colleague has inserted or removed one, a name holds another object once a colleague has replaced
 * it, and `add` overwrites a member that a colleague has made.
 * Each step is therefore first judged against the document as the edit left it. The servers must
 * come to the same judgement, so the step is then guarded by a `test` of the container on which it
 * rested: JSON Patch has no other way to test a position or an absence. If those tests make
 * the undo too large, it fails like any other edit, since a smaller test would not be conclusive.
 */
export function inverseOf(
  before: Json,
  ops: readonly PatchOp[],
  now: Json,
  isReplaced: IsReplaced,
): PatchOp[] | Conflict {
  const steps: PatchOp[] = [];
  const [left, current] = [new Tree(before), new Tree(now)];
  left.patch(ops, steps);
  // Later steps in a container that was tested need no guard.
  const tested = new Set<string>();
  const undo: PatchOp[] = [];
  for (const step of steps) {
    if (step.op !== "test") {
      const root = current.share();
      const grounds = groundsFor(step, left.share(), root, isReplaced);
      if (grounds === undefined) {
        const message = `"${step.path}" has been changed or moved since`;
        return { reason: "changed", message, hit: [{ kind: "path", id: step.path }] };
      }
      for (const path of grounds.filter((it) => !tested.has(it))) {
        const value = valueAt(root, stepsOf(path)) ?? null;
        if (isDeeperThan(MAX_GUARD_DEPTH, value)) {
          const message = `"${path}" is nested too deeply for an undo to test it`;
          return { reason: "too_large", message, hit: [{ kind: "path", id: path }] };
        }
        tested.add(path);
        undo.push({ op: "test", path, value });
      }
    }
    const conflict = current.patch([step]);
    if (conflict) return { ...conflict, reason: "changed" };
    left.patch([step]);
    undo.push(step);
  }
  return undo;
}

/**
 * Returns undefined unless the step means the same in both documents. Otherwise returns the path of
 * the container whose value shows that it does, if the step rests on one.
 */
function groundsFor(
  step: PatchOp,
  left: Json,
  now: Json,
  isReplaced: IsReplaced,
): string[] | undefined {
  const steps = stepsOf(step.path);
  const upTo = (depth: number) => pointer(...steps.slice(0, depth));
  // Any container around the step's own could be swapped for one that holds an equal value.
  const outermost = (depth: number) => [upTo(Math.min(depth, 1))];
  if (step.op === "add" && steps.length > 0) {
    // It may have come back, and have moved on since.
    const isElement = isArray(valueAt(left, steps.slice(0, -1)));
    const key = isElement ? arrivalOf(step.value, upTo(steps.length - 1)) : step.path;
    if (isReplaced(key)) return undefined;
  }
  let [was, is]: (Json | undefined)[] = [left, now];
  for (const [depth, name] of steps.entries()) {
    if (typeof is !== "object" || is === null || isArray(is) !== isArray(was)) return undefined;
    const isAdded = step.op === "add" && depth === steps.length - 1;
    // Where the edits between are unknown, a nested value is the same only if it is unchanged.
    const isDoubtful = () => depth === 1 && !isEqual(was ?? null, is ?? null);
    if (isReplaced(upTo(depth)) ?? isDoubtful()) return undefined;
    if (isArray(was) && isArray(is)) {
      const [former, present, index] = [was, is, Number(name)];
      if (isAdded && isBack(step.value, former, present)) return undefined;
      const anchors = isAdded ? [index - 1, index] : [index];
      const isAnchored = anchors.some((each) => isInPlace(each, former, present));
      return isAnchored || (isAdded && index === 0) ? outermost(depth) : undefined;
    }
    if (isAdded) return childOf(is, name) === undefined ? outermost(depth) : undefined;
    [was, is] = [childOf(was, name), childOf(is, name)];
  }
  if (isReplaced(step.path)) return undefined;
  return steps.length > 1 ? outermost(1) : [];
}

/** Whether somebody has already put an element back that the undo would insert. */
function isBack(element: Json, was: JsonArray, is: JsonArray): boolean {
  const count = (array: JsonArray) => array.filter((other) => isEqual(other, element)).length;
  return count(is) > count(was);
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

function isDeeperThan(depth: number, value: Json): boolean {
  if (typeof value !== "object" || value === null) return false;
  return depth === 0 || Object.values(value).some((child) => isDeeperThan(depth - 1, child));
}
