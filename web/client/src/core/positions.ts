/**
 * Follows an element that a JSON patch chooses by its index back through earlier patches.
 *
 * This reads the operations alone, since a stored edit is sent whether or not its board is open.
 */

/**
 * The path of an element. A number is an array's index, and null is any index. Digits in a string
 * may be an index or a member's name.
 */
export type Place = readonly (string | number | null)[];

/** What an operation does at one path. A move is a removal and an insertion. */
export interface Change {
  readonly kind: "insert" | "replace" | "remove";
  readonly steps: readonly string[];
  /** Where the value comes from, if the operation does not hold it. */
  readonly source?: readonly string[];
}

/** The changes of one operation, the last first. */
export type Changes = readonly Change[];

export function stepsOf(path: string): string[] {
  const steps = path.split("/").slice(1);
  return steps.map((step) => step.replaceAll("~1", "/").replaceAll("~0", "~"));
}

export function mayBeIndex(step: Place[number] | undefined): boolean {
  return typeof step === "string" ? /^\d+$/.test(step) : step !== undefined;
}

/** An operation that is malformed changes nothing. */
export function changesOf(operation: unknown): Changes {
  const { op, path, from } = (operation ?? {}) as Record<string, unknown>;
  if (typeof path !== "string") return [];
  const steps = stepsOf(path);
  if (op === "add") return [{ kind: "insert", steps }];
  if (op === "replace" || op === "remove") return [{ kind: op, steps }];
  if ((op !== "move" && op !== "copy") || typeof from !== "string") return [];
  const source = stepsOf(from);
  const arrival: Change = { kind: "insert", steps, source };
  return op === "copy" ? [arrival] : [arrival, { kind: "remove", steps: source }];
}

/**
 * Returns where these elements may have been before an operation, leaving out those that it has
 * made. Returns the same array if they are at their places with or without the operation.
 */
export function placesBefore(changes: Changes, places: readonly Place[]): readonly Place[] {
  if (!changes.some((change) => places.some((place) => touches(change, place)))) return places;
  const carried: Place[] = [];
  let stayed = places;
  for (const change of changes) {
    const before: Place[] = [];
    for (const place of stayed) {
      const isTouched = touches(change, place);
      if (isTouched && change.source && isAt(change.steps, place, change.steps.length))
        carried.push([...change.source, ...place.slice(change.steps.length)]);
      const former = isTouched ? shiftedBack(change, place) : place;
      if (former) before.push(former);
    }
    stayed = before;
  }
  return carried.length === 0 ? stayed : distinct([...stayed, ...carried]);
}

export function distinct(places: readonly Place[]): Place[] {
  return [...new Map(places.map((place) => [JSON.stringify(place), place])).values()];
}

export function touches({ kind, steps }: Change, place: Place): boolean {
  const depth = steps.length - 1;
  if (place.length <= depth || !isAt(steps, place, depth)) return false;
  const name = steps[depth];
  const step = place[depth];
  if (name === undefined || names(name, step)) return true;
  if (kind === "replace") return false;
  return typeof step === "number" ? Number(name) < step : mayBeIndex(step) && mayBeIndex(name);
}

/** Returns undefined for an element that the change has brought. */
function shiftedBack({ kind, steps }: Change, place: Place): Place | undefined {
  const depth = steps.length - 1;
  const step = place[depth];
  // Behind a wildcard the change may have been in another container.
  if (place.includes(null) || (typeof step === "string" && mayBeIndex(step)))
    return mayBeIndex(step) ? place.with(depth, null) : place;
  if (typeof step !== "number") return undefined;
  if (steps[depth] === "-") return place;
  if (kind === "remove") return place.with(depth, step + 1);
  return Number(steps[depth]) < step ? place.with(depth, step - 1) : undefined;
}

/** Whether the first `count` steps may lead along the place's path. */
function isAt(steps: readonly string[], place: Place, count: number): boolean {
  for (let depth = 0; depth < count; depth++)
    if (!names(steps[depth] ?? "", place[depth])) return false;
  return true;
}

function names(name: string, step: Place[number] | undefined): boolean {
  if (name === step) return true;
  if (name === "-") return mayBeIndex(step);
  return step === null ? mayBeIndex(name) : typeof step === "number" && Number(name) === step;
}
