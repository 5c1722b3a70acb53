import { changesOf, distinct, mayBeIndex, type Place, placesBefore } from "../../core/positions.ts";
import { childOf, isArray, type Json, type PatchOp, stepsOf } from "./patch.ts";

/** See `Model.chosenByIndex`. A patch that tests an element says for itself which one it means. */
export function chosenByIndex(ops: readonly PatchOp[], shown: () => Json | undefined): Place[] {
  const tests = ops.flatMap((op) => (op.op === "test" ? [stepsOf(op.path)] : []));
  const elementOf = (steps: readonly string[]): Place[] => {
    const element = steps.slice(0, steps.findLastIndex(mayBeIndex) + 1);
    const covers = (test: string[]) => element.every((step, at) => (test[at] ?? step) === step);
    return element.length === 0 || tests.some(covers) ? [] : [element];
  };
  let places: readonly Place[] = [];
  for (const changes of ops.map(changesOf).reverse()) {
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
