import type { Applied, Outcome, Retention } from "./api.ts";
import type { Fleet } from "./fleet.ts";
import type { LocalEdit } from "./local-edit.ts";
import { type Name, withEarlier } from "./store.ts";
import type { Names } from "./submission.ts";
import { type Denial, ended, isRetryable, type Snapshot } from "./wire.ts";

/**
 * Looks up the outcome of an edit that is too old to resend. Returns undefined if no server can
 * tell now.
 *
 * No copy of such an edit can still be applied, so the history is conclusive. A partitioned
 * replica may serve an incomplete history, so a default read first establishes how far the search
 * must go. Edits that are no longer kept leave it in doubt, since no clock proves that they are
 * older than this one.
 */
export async function searchHistory(
  fleet: Fleet,
  names: Names,
  edit: LocalEdit,
  name: Name,
  why: Denial,
  clearSeqs: Map<string, number> | undefined,
): Promise<Outcome | undefined> {
  const cannotTell = (no: Denial) => (isRetryable(no) ? undefined : ended("unknown", no));
  const seqs: Record<string, number> = {};
  let isOvertaken = false;
  const tries = withEarlier(name);
  const first = tries[0] ?? name;
  const isTry = ({ client, n }: Applied<unknown>) =>
    tries.some((it) => it.client === client && it.n === n);
  for (const [index, board] of edit.boards.entries()) {
    const read = await fleet.askWithRetries<Snapshot>(board, { type: "read", board });
    if (read.status !== "ok" && !read.deleted) return cannotTell(read);
    // A deleted board tells neither its `seq` nor its era, but its history may still show the edit.
    const head = read.status === "ok" ? read : { seq: Number.POSITIVE_INFINITY, era: undefined };
    const start = Math.max(
      first.after[index] ?? 0,
      Math.min(...tries.map((it) => clearSeqs?.get(it.client) ?? 0)),
    );
    // A restore that keeps `seq`s takes a board back, so the edit may lie before the start.
    if (head.seq < start) return ended("unknown", why);
    let found: Applied<unknown> | undefined;
    // `seq` jumps at an accepted loss, and the edit may be among those that were lost or dropped.
    // In another era it may even lie before the start.
    const era = first.eras?.[index] ?? edit.eras[board]?.id;
    let hasJumped =
      read.status !== "ok" || (head.era !== undefined && era !== undefined && head.era !== era);
    let searched = start;
    for (let after = start; !found && !isOvertaken && after < head.seq; ) {
      const request = { type: "history", board, after } as const;
      const page = await fleet.askWithRetries<{ events: Applied<unknown>[] }>(board, request);
      if (page.status === "invalid" && page.reason === "gone") {
        const kept = await fleet.askWithRetries<Retention>(board, { type: "retention", board });
        if (kept.status !== "ok") return cannotTell(kept);
        if (kept.oldestSeq - 1 <= after || kept.oldestSeq > head.seq) return cannotTell(page);
        after = kept.oldestSeq - 1;
        continue;
      }
      if (page.status !== "ok") return cannotTell(page);
      const last = page.events.at(-1);
      // Only a current replica gives an empty page, so nothing follows the jump yet.
      if (last === undefined) return ended("unknown", why);
      hasJumped ||= page.events[0]?.seq !== searched + 1;
      found = page.events.find((event) => event.subject === names.subject && isTry(event));
      const open = found ?? page.events.find((it) => it.client === name.client && names.find(it));
      isOvertaken = open !== found;
      after = last.seq;
      searched = after;
      if (!hasJumped) clearSeqs?.set(name.client, open ? open.seq - 1 : after);
    }
    if (found !== undefined) seqs[board] = found.seq;
    else if (hasJumped) return ended("unknown", why);
  }
  // A loss can leave an edit on some of its boards, so one board cannot answer for the others.
  const count = Object.keys(seqs).length;
  if (count === edit.boards.length) return { status: "confirmed", seqs };
  if (count > 0) return ended("unknown", why);
  if (isOvertaken) {
    // An edit that follows this one was applied, so this one must not be tried again.
    const message = "it was rejected, for a reason that the board has forgotten";
    return { status: "rejected", board: edit.decider, reason: "expired", message, hit: [] };
  }
  return ended("failed", { reason: "expired", message: "history shows it was not applied" });
}
