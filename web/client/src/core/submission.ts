import type { Applied, Outcome } from "./api.ts";
import { Backoff } from "./environment.ts";
import { type Fleet, waitBefore } from "./fleet.ts";
import type { LocalEdit } from "./local-edit.ts";
import type { Name } from "./store.ts";
import { type Denial, isSetback, type Snapshot, type Verdict } from "./wire.ts";

/** How long a server may work on one attempt, before another server gets the chance. */
const ATTEMPT_MILLIS = 2_000;
/** How far ahead of a server's clock the API lets `at` be. */
const MAX_AHEAD_MILLIS = 60_000;

export interface Names {
  /** Gives the edit a name that no edit has had, and stores that. Rejects if it could not. */
  rename(edit: LocalEdit, at: number): Promise<Name>;
  /** What a request under this name may say is `settled`. */
  settledFor(name: Name): number | undefined;
}

/**
 * Sends one edit until it has an outcome. Returns nothing if it got one elsewhere meanwhile.
 *
 * Patience limits only an edit that is known to have had no effect. Once an attempt has gone
 * unanswered it is resent, under the same name, for as long as it takes: giving up would leave the
 * user in doubt, and let the next edit overtake it.
 */
export async function submit(
  fleet: Fleet,
  names: Names,
  edit: LocalEdit,
): Promise<Outcome | undefined> {
  const { environment } = fleet;
  const deadline = environment.now() + fleet.settings.patienceMs;
  const hasPatience = () => environment.now() < deadline;
  const backoff = new Backoff(environment);
  const decider = edit.boards.toSorted()[0] ?? "";
  const boards = Object.fromEntries(edit.parts.map((part) => [part.board, part.ops]));

  // One that comes named from the store may have been sent by the client before this one.
  let name = edit.name;
  let inDoubt = name !== undefined;

  while (edit.isPending()) {
    if (name === undefined) {
      const at = fleet.time();
      if (at === undefined) {
        const answer = await fleet.ask(decider, { type: "ping" });
        if (!isSetback(answer)) continue;
        if (!hasPatience()) return ended("failed", answer);
        await backoff.pause();
        continue;
      }
      try {
        name = await names.rename(edit, at);
      } catch (error) {
        return { status: "unknown", reason: "store", message: String(error) };
      }
    }

    const { client, n, at } = name;
    const settled = names.settledFor(name);
    const request = { client, n, at, settled, timeoutMs: ATTEMPT_MILLIS, boards };
    const answer = await fleet.ask<Verdict>(decider, { type: "edit", ...request });

    if (answer.status === "confirmed") return { status: "confirmed", seqs: answer.seqs };
    if (answer.status === "rejected") {
      const { board, reason, message } = answer;
      if (reason !== "held" && reason !== "aborted") {
        return { status: "rejected", board, reason, message, hit: [] };
      }
      // Final for this name, and so the end of all doubt, but worth a try under another.
      if (!hasPatience()) return ended("failed", answer);
      name = undefined;
      inDoubt = false;
      await backoff.pause(answer.retryAfterMs);
    } else if (isSetback(answer)) {
      // A refusal says nothing of earlier attempts, so doubt is never lifted by one.
      inDoubt ||= answer.status === "unknown";
      if (!inDoubt && !hasPatience()) return ended("failed", answer);
      await backoff.pause(waitBefore(answer));
    } else if (!inDoubt) {
      // The stamp is wrong if this laptop has slept, or the servers' clocks have been set, since it
      // last heard their time.
      const isExpired = answer.reason === "expired";
      const mayBeAhead = answer.reason === "malformed";
      if (!(isExpired || mayBeAhead) || !hasPatience()) return ended("failed", answer);
      await fleet.ask(decider, { type: "ping" });
      const isAhead = at - (fleet.time() ?? at) > MAX_AHEAD_MILLIS / 2;
      if (!isExpired && !isAhead) return ended("failed", answer);
      name = undefined;
      await backoff.pause();
    } else if (answer.reason === "expired") {
      const outcome = await searchHistory(fleet, edit, name, answer);
      if (outcome !== undefined) return outcome;
      await backoff.pause();
    } else {
      // An earlier attempt may have been valid: this server's clock, or the token, may be at fault.
      if (!hasPatience()) return ended("unknown", answer);
      fleet.moveOn(decider, fleet.linkFor(decider));
      await backoff.pause();
    }
  }
  return undefined;
}

/**
 * Finds out what became of an edit that is too old to resend, or nothing if no server can say now.
 *
 * No copy of it is applied afresh, so history has the last word. But a replica that is cut off
 * serves what history it has, so a default read says first how far the search must go.
 */
async function searchHistory(
  fleet: Fleet,
  edit: LocalEdit,
  name: Name,
  why: Denial,
): Promise<Outcome | undefined> {
  const cannotTell = (no: Denial) => (isSetback(no) ? undefined : ended("unknown", no));
  const seqs: Record<string, number> = {};
  for (const [index, board] of edit.boards.entries()) {
    const head = await fleet.insist<Snapshot>(board, { type: "read", board });
    if (head.status !== "ok") return cannotTell(head);
    let found: Applied<unknown> | undefined;
    for (let after = name.after[index] ?? 0; found === undefined && after < head.seq; ) {
      const request = { type: "history", board, after } as const;
      const page = await fleet.insist<{ events: Applied<unknown>[] }>(board, request);
      if (page.status !== "ok") return cannotTell(page);
      const last = page.events.at(-1);
      if (last === undefined) {
        fleet.moveOn(board, fleet.linkFor(board));
        return undefined;
      }
      found = page.events.find(({ client, n }) => client === name.client && n === name.n);
      after = last.seq;
    }
    if (found === undefined) {
      if (index > 0) return ended("unknown", why);
      return ended("failed", { reason: "expired", message: "history shows it was not applied" });
    }
    seqs[board] = found.seq;
  }
  return { status: "confirmed", seqs };
}

function ended(status: "failed" | "unknown", why: { reason: string; message: string }): Outcome {
  return { status, reason: why.reason, message: why.message };
}
