import {
  changesOf,
  distinct,
  mayBeIndex,
  type Place,
  placesBefore,
  touches,
} from "../../core/positions.ts";
import { childOf, isArray, type Json, type PatchOp, stepsOf } from "./patch.ts";

interface Test {
  /** Its position in the patch. */
  readonly at: number;
  readonly steps: readonly string[];
  readonly place: Place;
}

/** See `Model.chosenByIndex`. A patch that tests an element says for itself which one it means. */
export function chosenByIndex(ops: readonly PatchOp[], shown: () => Json | undefined): Place[] {
  const tests = testsFor(ops);
  let places: readonly Place[] = [];
  for (const [at, changes] of [...ops.map(changesOf).entries()].reverse()) {
    const elementOf = (steps: readonly string[]) => untestedElementOf(steps, tests[at] ?? []);
    const [last, ...removal] = changes;
    if (last === undefined) continue;
    // The front of an array, like its end, is the same place whatever the array holds.
    const isFront = last.kind === "insert" && last.steps.at(-1) === "0";
    const target = elementOf(isFront ? last.steps.slice(0, -1) : last.steps);
    const later = placesBefore(changes, places);
    places = [
      ...(later === places ? later : distinct(later)),
      ...placesBefore(removal, target),
      ...elementOf(last.source ?? []),
    ];
  }
  const state = places.length > 0 ? shown() : undefined;
  return distinct(places.map((place) => resolved(place, state)).filter((it) => it.length > 0));
}

function untestedElementOf(steps: readonly string[], tests: readonly Test[]): Place[] {
  const element = steps.slice(0, steps.findLastIndex(mayBeIndex) + 1);
  const covers = (test: Test) => element.every((step, at) => (test.steps[at] ?? step) === step);
  return element.length === 0 || tests.some(covers) ? [] : [element];
}

/** Gives each operation the patch's tests, less those whose element it has shifted by then. */
function testsFor(ops: readonly PatchOp[]): (readonly Test[])[] {
  const placeOf = (path: string) => stepsOf(path).map((it) => (mayBeIndex(it) ? Number(it) : it));
  let tests = ops.flatMap((op, at) =>
    op.op === "test" ? { at, steps: stepsOf(op.path), place: placeOf(op.path) } : [],
  );
  return ops.map((op, now) => {
    const before = tests;
    const shifts = changesOf(op).filter(
      (it) => it.kind !== "replace" && mayBeIndex(it.steps.at(-1)),
    );
    if (shifts.length > 0)
      tests = tests.filter(({ at, place }) => at > now || !shifts.some((it) => touches(it, place)));
    return before;
  });
}

/** Tells indexes from members' names, and cuts the place after its last index. */
function resolved(place: Place, state: Json | undefined): Place {
  let container = state;
  let length = 0;
  const steps = place.map((step, depth) => {
    const isIndex = mayBeIndex(step) && isArray(container);
    if (isIndex || (mayBeIndex(step) && container === undefined)) length = depth + 1;
    container = step === null ? undefined : childOf(container, String(step));
    return isIndex && step !== null ? Number(step) : step;
  });
  return steps.slice(0, length);
}
