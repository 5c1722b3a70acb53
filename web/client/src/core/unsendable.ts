/** The reasons for which an edit ends at its turn, without being sent. */

import type { Outcome, Part } from "./api.ts";
import type { Fleet } from "./fleet.ts";
import { awaitedBy, type LocalEdit } from "./local-edit.ts";
import { numbersIn } from "./seen.ts";
import { UNKNOWN_CLUSTER } from "./store.ts";
import type { Versions } from "./versions.ts";
import { type Cluster, ended, isRetryable, type Ok } from "./wire.ts";

/** The API's limit. A far larger edit gets no answer at all, since its connection is closed. */
const MAX_EDIT_BYTES = 256 * 1_024;

export function isMisdirected({ cluster }: Fleet, edit: LocalEdit): boolean {
  return edit.cluster !== undefined && edit.cluster !== cluster;
}

/** Ends an edit unless it is known to be meant for the cluster that answers. */
export async function misdirected(fleet: Fleet, edit: LocalEdit): Promise<Outcome | undefined> {
  const retries = fleet.retries();
  while (edit.cluster !== undefined && fleet.cluster === undefined && edit.isPending()) {
    const answer = await fleet.ask<Ok<Cluster>>(edit.decider, { type: "cluster" }, retries);
    fleet.onCluster(answer);
    if (answer.status === "invalid") return ended("unknown", answer);
    if (!isRetryable(answer)) break;
    await retries.pause();
  }
  if (!isMisdirected(fleet, edit) || !edit.isPending()) return undefined;
  const message =
    edit.cluster === UNKNOWN_CLUSTER
      ? "it was stored without the id of its cluster, so it is not sent"
      : "it was made for another cluster, and is kept for a client of that one";
  return { status: "unknown", reason: "other_cluster", message };
}

/** Ends an edit that still depends on an earlier one, whose `seq` this client will never learn. */
export function orphaned(edit: LocalEdit, versions: Versions): Outcome | undefined {
  if (edit.awaited().length === 0) return undefined;
  const inDoubt = "it builds on an earlier edit whose outcome is unknown";
  if (edit.name) return { status: "unknown", reason: "changed", message: inDoubt };
  const fates = edit.parts.flatMap(({ board, ops }) =>
    [edit.undoes, ...edit.needs, ...ops.map(awaitedBy)].flatMap((id) =>
      id ? versions.fateOf(board, id) : [],
    ),
  );
  if (fates.includes("unknown")) return { status: "failed", reason: "changed", message: inDoubt };
  if (fates.includes("forgotten")) {
    const message = "its version is that of an edit that ended long ago; read the board again";
    return { status: "failed", reason: "forgotten", message };
  }
  const message = "it builds on an earlier edit that was not applied";
  return { status: "rejected", board: edit.boards[0] ?? "", reason: "changed", message, hit: [] };
}

/** Ends an edit whose indexes may have been shifted by an edit that its user did not see. */
export function displaced(edit: LocalEdit): Outcome | undefined {
  if (edit.unseen.size === 0) return undefined;
  const [board = edit.decider] = edit.screens.keys();
  const message = "an earlier edit that was not shown may have moved what it names by an index";
  return { status: "rejected", board, reason: "changed", message, hit: [] };
}

/** JSON would turn such a number into null, which stands for no guard at all. */
export function unguarded(parts: readonly Part[]): Outcome | undefined {
  if (parts.flatMap(numbersIn).every(Number.isFinite)) return undefined;
  return { status: "failed", reason: "malformed", message: "a seq or version is not a number" };
}

export function oversized(edit: LocalEdit): Outcome | undefined {
  if (edit.name) return undefined;
  const text = edit.parts.map((part) => JSON.stringify(part.ops)).join("");
  if (new TextEncoder().encode(text).length <= MAX_EDIT_BYTES) return undefined;
  const message = `an edit takes at most ${MAX_EDIT_BYTES} bytes`;
  return { status: "failed", reason: "too_large", message };
}
