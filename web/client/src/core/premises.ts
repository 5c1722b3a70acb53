/**
 * An index means what it meant on the user's screen. So an edit is sent only if each edit that this
 * client sends before it, and that decides which element has that index, ends as the screen showed
 * it: applied if it was shown (`needs`), and not applied if it was not (`unseen`).
 */

import type { PendingPart } from "./api.ts";
import type { LocalEdit } from "./local-edit.ts";
import { distinct, mayBeIndex, type Place, placesBefore } from "./positions.ts";
import { writersOf } from "./writers.ts";

/**
 * Makes a new edit rest on the board's pending edits as they are shown.
 *
 * @returns every place that its elements have had under those edits
 */
export function restOnPending(
  edit: LocalEdit,
  board: string,
  chosen: readonly Place[],
  pending: readonly PendingPart<unknown>[],
): readonly Place[] {
  const decides = (earlier: LocalEdit) => decidesFor(edit, earlier, board, chosen);
  if (!writersOf(board, pending).some(chosen, decides)) return chosen;
  const implied = new Set<number>();
  let places = chosen;
  let visited = chosen.map(atAnyIndex);
  for (const part of pending.toReversed()) {
    const earlier = part.edit as LocalEdit;
    const before = placesBeforeEdit(earlier, board, places);
    if (before === places || (places === chosen && overwrites(edit, earlier, board))) continue;
    if (part.conflict) {
      edit.exclude(earlier);
      continue;
    }
    if (earlier.seqs.size === 0 && !implied.delete(earlier.id)) edit.needs.add(earlier.id);
    for (const id of earlier.needs) implied.add(id);
    if (earlier.changesOn(board).some(([last]) => last?.source))
      visited = distinct([...visited, ...before.map(atAnyIndex)]);
    places = before;
    if (places.length === 0) break;
  }
  return places === chosen ? chosen : distinct(visited);
}

/** Makes an edit that has not been sent rest on the absence of edits that its screen never had. */
export function excludeStrangers(edit: LocalEdit, strangers: readonly LocalEdit[]): void {
  if (edit.name || edit.isDecided()) return;
  for (const [board, { seq, places }] of edit.screens) {
    for (const stranger of strangers) {
      const wasShown = (stranger.seqs.get(board) ?? Number.POSITIVE_INFINITY) <= seq;
      if (!wasShown && decidesFor(edit, stranger, board, places)) edit.exclude(stranger);
    }
  }
}

/** Does that for stored edits, which are given in the order of sending. */
export function excludeOtherMakers(edits: readonly LocalEdit[]): void {
  for (const [maker, clock] of new Map(edits.map((edit) => [edit.maker, edit.clock]))) {
    const strangers: LocalEdit[] = [];
    for (const edit of edits) {
      if (edit.maker === maker) excludeStrangers(edit, strangers);
      else if ((edit.clock[edit.maker] ?? 0) > (clock[edit.maker] ?? -1)) strangers.push(edit);
    }
  }
}

function decidesFor(edit: LocalEdit, earlier: LocalEdit, board: string, places: readonly Place[]) {
  if (placesBeforeEdit(earlier, board, places) === places) return false;
  return places.some((place) => place.includes(null)) || !overwrites(edit, earlier, board);
}

/** Such an edit, like a keystroke or a drag, has the same result with or without the earlier one. */
function overwrites(edit: LocalEdit, earlier: LocalEdit, board: string): boolean {
  const [own, others] = [edit.changesOn(board).flat(), earlier.changesOn(board).flat()];
  if ([...own, ...others].some(({ kind }) => kind !== "replace")) return false;
  const paths = new Set(own.map(({ steps }) => JSON.stringify(steps)));
  return others.every(({ steps }) => paths.has(JSON.stringify(steps)));
}

function placesBeforeEdit(edit: LocalEdit, board: string, after: readonly Place[]) {
  // What happens inside the elements does not move them, and that is most of a large patch.
  const depth = after.reduce((most, place) => Math.max(most, place.length), 0);
  return edit.changesOn(board).reduceRight((places, changes) => {
    const isInside = places === after && changes.every(({ steps }) => steps.length > depth);
    return isInside ? places : placesBefore(changes, places);
  }, after);
}

function atAnyIndex(place: Place): Place {
  return place.map((step) => (mayBeIndex(step) ? null : step));
}
