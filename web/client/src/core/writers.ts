import type { PendingPart } from "./api.ts";
import type { LocalEdit } from "./local-edit.ts";
import { type Change, mayBeIndex, type Place } from "./positions.ts";

type Pending = readonly PendingPart<unknown>[];

const known = new WeakMap<Pending, Writers>();

/** The list may have grown since the last call, but must not have changed otherwise. */
export function writersOf(board: string, pending: Pending): Writers {
  const writers = known.get(pending) ?? new Writers(board, pending);
  known.set(pending, writers);
  return writers;
}

/** Finds a board's pending edits by the paths that they write, so that a loop of patches is linear. */
class Writers {
  readonly #board: string;
  readonly #pending: Pending;
  /** One edit stands for all that differ from it only in their values. */
  readonly #byPath = new Map<string, Set<LocalEdit>>();
  readonly #shapes = new Set<string>();
  #count = 0;

  constructor(board: string, pending: Pending) {
    this.#board = board;
    this.#pending = pending;
  }

  /** Asks about each kind of edit that writes at or around these places. */
  some(places: readonly Place[], matters: (edit: LocalEdit) => boolean): boolean {
    if (places.some((place) => place.includes(null)))
      return this.#pending.some(({ edit }) => matters(edit as LocalEdit));
    for (const { edit } of this.#pending.slice(this.#count)) this.#add(edit as LocalEdit);
    this.#count = this.#pending.length;
    const paths = places.flatMap((place) => place.map((_, at) => place.slice(0, at + 1).join("/")));
    const asked = new Set<LocalEdit>();
    for (const path of new Set(["", ...paths])) {
      for (const edit of this.#byPath.get(path) ?? []) {
        if (!asked.has(edit) && matters(edit)) return true;
        asked.add(edit);
      }
    }
    return false;
  }

  #add(edit: LocalEdit): void {
    const changes = edit.changesOn(this.#board).flat();
    const shape = JSON.stringify(changes);
    if (this.#shapes.has(shape)) return;
    this.#shapes.add(shape);
    for (const path of changes.map(pathWrittenBy))
      this.#byPath.set(path, (this.#byPath.get(path) ?? new Set<LocalEdit>()).add(edit));
  }
}

/** An element that comes or goes gives the others new indexes, and so writes the whole array. */
function pathWrittenBy({ kind, steps }: Change): string {
  const shifts = kind !== "replace" && (steps.at(-1) === "-" || mayBeIndex(steps.at(-1)));
  return (shifts ? steps.slice(0, -1) : steps).join("/");
}
