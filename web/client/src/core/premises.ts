/**
 * An index means what it meant on the user's screen. So an edit is sent only if each edit that this
 * client sends before it, and that decides which element has that index, ends as the screen showed
 * it: applied if it was shown (`needs`), and not applied if it was not (`unseen`).
 */

import type { PendingPart } from "./api.ts";
import type { LocalEdit } from "./local-edit.ts";
import { distinct, mayBeIndex, type Place, placesBefore } from "./positions.ts";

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
  const implied = new Set<number>();
  const rewrites = onlyRewrites(edit, board);
  let places = chosen;
  let visited = chosen.map(atAnyIndex);
  for (const part of pending.toReversed()) {
    const earlier = part.edit as LocalEdit;
    const before = placesBeforeEdit(earlier, board, places, rewrites);
    if (before === places) continue;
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
    const rewrites = onlyRewrites(edit, board);
    for (const stranger of strangers) {
      const wasShown = (stranger.seqs.get(board) ?? Number.POSITIVE_INFINITY) <= seq;
      if (!wasShown && placesBeforeEdit(stranger, board, places, rewrites) !== places)
        edit.exclude(stranger);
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

/** Such an edit, like a keystroke, need not wait for earlier updates of the same element. */
function onlyRewrites(edit: LocalEdit, board: string): boolean {
  return edit
    .changesOn(board)
    .flat()
    .every(({ kind }) => kind === "update");
}

function placesBeforeEdit(
  edit: LocalEdit,
  board: string,
  after: readonly Place[],
  rewrites: boolean,
) {
  // What happens inside the elements does not move them, and that is most of a large patch.
  const depth = after.reduce((most, place) => Math.max(most, place.length), 0);
  return edit.changesOn(board).reduceRight((places, changes) => {
    const isInside =
      places === after &&
      changes.every(({ kind, steps }) =>
        rewrites && kind === "update" ? steps.length >= depth : steps.length > depth,
      );
    return isInside ? places : placesBefore(changes, places);
  }, after);
}

function atAnyIndex(place: Place): Place {
  return place.map((step) => (mayBeIndex(step) ? null : step));
}
