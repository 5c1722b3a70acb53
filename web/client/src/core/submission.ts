import type { Applied, Outcome, Part } from "./api.ts";
import { lackOf } from "./features.ts";
import type { Fleet } from "./fleet.ts";
import { searchHistory } from "./history-search.ts";
import { postRevert } from "./http.ts";
import type { LocalEdit } from "./local-edit.ts";
import { hasFormerName } from "./names.ts";
import type { Patience } from "./patience.ts";
import { expiryOf, isTimelyAtServer, isVoterDown, learnSeq, MAX_AHEAD_MILLIS } from "./probes.ts";
import type { Retries } from "./retry.ts";
import { type EraMark, eraField } from "./seen.ts";
import { MAX_EARLIER_NAMES, type Name } from "./store.ts";
import { displaced } from "./unsendable.ts";
import {
  type Answer,
  type Cluster,
  type Denial,
  ended,
  isRetryable,
  type Ok,
  type Verdict,
} from "./wire.ts";

/** How long a server may work on one attempt before the client tries another server. */
const ATTEMPT_MILLIS = 2_000;
/** An edit is `held`, and a board `in_doubt`, for as long as another move's decider is down. */
const OUTAGES = ["unreachable", "no_majority", "held", "in_doubt"];

export interface Names {
  /** Whose names they are. Another subject may use the same ones. */
  readonly subject: string;
  /** The id for new edits. It changes if the user is renamed. */
  readonly client: string;
  readonly patience: Patience;
  /** Gives the edit a new, unique name and begins to store it: see `LocalEdit.naming`. */
  rename(edit: LocalEdit, at: number): Name;
  /** Returns this client's unanswered edit that the event reports, if there is one. */
  find(event: Applied<unknown>): LocalEdit | undefined;
  /** Resolves once the edits that other clients have left to go before this one have ended. */
  olderThan(edit: LocalEdit): Promise<unknown> | undefined;
  /** Returns the parts with which the edit can be sent before its turn, if it can. */
  earlyPartsOf(edit: LocalEdit): readonly Part[] | undefined;
  /** Returns the `settled` value to send with a request under this name. */
  settledFor(edit: LocalEdit, name: Name): number | undefined;
  /** Returns the edit's boards of which the client has no `seq`, and expects none from a live copy. */
  unseenBoardsOf(edit: LocalEdit): string[];
  see(board: string, seq: number, era?: string): void;
  hasStore(): boolean;
  /** The latest era of the board that the client knows. No copy from an earlier one is applied. */
  latestEraOf(board: string): string;
  onEraTold(board: string, era: string): void;
  /** The eras of the numbers that the edit names by now. */
  erasOf(edit: LocalEdit): Record<string, EraMark>;
  /** Whether the live copy of one of the edit's boards is stalled. */
  isStalled(edit: LocalEdit): boolean;
}

/** The edits that wait behind the one that is being submitted, if that has only one board. */
export interface Successors {
  onFirstSent(): void;
  rewind(): void;
  onOverloaded(): void;
  /**
   * For each client id, the `seq` up to which a search has shown that history lacks them. Otherwise
   * each would read the same history again.
   */
  readonly clearSeqs: Map<string, number>;
}

/** Sends an edit once. */
export async function attempt(
  fleet: Fleet,
  names: Names,
  edit: LocalEdit,
  sent: { name: Name; parts: readonly Part[]; follows?: number },
  retries: Retries,
): Promise<Answer<Verdict>> {
  const { name, parts, follows } = sent;
  const { client, n } = name;
  const at = Math.max(name.at, edit.restampedAt);
  const earlier = name.earlier?.map((it) => ({ client: it.client, n: it.n }));
  const settled = names.settledFor(edit, name);
  const boards = Object.fromEntries(parts.map((part) => [part.board, part.ops]));
  const ifSeq = parts.find((part) => part.ifSeq !== undefined)?.ifSeq;
  const revert = parts[0]?.revert;
  // Before format 14 a revert takes none of these.
  const guards = (!revert || fleet.features.includes("revisions")) && {
    settled,
    sentIn: names.latestEraOf(edit.decider),
    retries: earlier,
    era: eraField(names.erasOf(edit), edit.boards),
  };
  const request = { client, n, at, ifSeq, ...guards };
  edit.sentIn = guards ? guards.sentIn : undefined;
  edit.doubts.add(sent);
  const answer = revert
    ? await postRevert(fleet, edit.decider, { ...request, ...revert }, retries)
    : await fleet.ask<Verdict>(
        edit.decider,
        { type: "edit", ...request, follows, timeoutMs: ATTEMPT_MILLIS, boards },
        retries,
        edit.bytes,
      );
  // A refusal says nothing about the other attempts.
  if (answer.status !== "unknown" && answer.status !== "confirmed") edit.doubts.delete(sent);
  return answer;
}

/**
 * Sends one edit until it has an outcome. Returns undefined if the outcome arrived by other means.
 *
 * `patienceMs` limits only an edit that is known to have had no effect. Once an attempt has gone
 * unanswered, the edit is resent under the same name for as long as it takes. Giving up would
 * leave the outcome unknown, and would let the next edit overtake this one. For an edit that is
 * kept, the patience also starts again after an outage.
 */
export async function submit(
  fleet: Fleet,
  names: Names,
  edit: LocalEdit,
  successors: () => Successors | undefined,
): Promise<Outcome | undefined> {
  const { environment } = fleet;
  let deadline = environment.now() + fleet.settings.patienceMs;
  const hasPatience = ({ reason }: { reason: string }) => {
    const isOutage = OUTAGES.includes(reason) || names.isStalled(edit);
    // The time that a user takes to sign in again must not cost them their edits either.
    if (fleet.awaitsToken() || (edit.isKept && isOutage))
      deadline = environment.now() + fleet.settings.patienceMs;
    else if (names.patience.isSpentFor(edit, reason)) return false;
    if (environment.now() < deadline) return true;
    names.patience.onSpent(edit, reason);
    return false;
  };
  const retries = fleet.retries(deadline);
  const decider = edit.decider;
  const search = (sent: Name, answer: Denial) =>
    searchHistory(fleet, names, edit, sent, answer, successors()?.clearSeqs);
  let name = edit.name;
  let isAbsent = false;
  let hasAskedForCluster = false;
  let mayOvertake = name === undefined;

  while (edit.stage === "leading") {
    if (edit.hasIfSeq() && !fleet.features.includes("ifSeq")) {
      const lack = await lackOf(fleet, "ifSeq");
      if (lack && (!isRetryable(lack) || !hasPatience(lack) || fleet.closed))
        return ended(edit.doubts.size > 0 ? "unknown" : "failed", lack);
      continue;
    }
    if (name === undefined) {
      const at = fleet.time();
      // A name is stored with the cluster's id, unless no server can tell that.
      const lacksCluster = names.hasStore() && fleet.cluster === undefined && !hasAskedForCluster;
      if (at === undefined || lacksCluster) {
        const type = at === undefined ? "ping" : "cluster";
        const answer = await fleet.ask<Ok<Cluster>>(decider, { type }, retries);
        if (type === "cluster") fleet.onCluster(answer);
        hasAskedForCluster ||= type === "cluster" && fleet.hasAskedForCluster;
        if (answer.status === "ok" || (type === "cluster" && hasAskedForCluster)) continue;
        if (!isRetryable(answer) || !hasPatience(answer)) return ended("failed", answer);
        await retries.pause();
        continue;
      }
      // Which edits were left for this cluster is known only once a server has answered.
      const older = mayOvertake && names.olderThan(edit);
      mayOvertake = false;
      if (older) {
        const since = environment.now();
        await older;
        deadline += environment.now() - since;
        continue;
      }
      const unseen = names.unseenBoardsOf(edit);
      if (unseen.length > 0) await Promise.all(unseen.map((it) => learnSeq(fleet, names, it)));
      if (edit.stage !== "leading") break;
      const objection = displaced(edit);
      if (objection) return objection;
      name = names.rename(edit, fleet.time() ?? at);
    }
    const failure = await edit.naming;
    if (failure || edit.isDecided()) return failure;

    const early = edit.early && (await edit.early);
    edit.early = undefined;
    const sent = early ?? attempt(fleet, names, edit, { name, parts: edit.parts }, retries);
    if (early === undefined && retries.failures === 0) successors()?.onFirstSent();
    const answer = await sent;

    if (answer.status === "confirmed") return { status: "confirmed", seqs: answer.seqs };
    if (answer.status === "rejected") {
      const { board, reason, message } = answer;
      if (reason !== "held" && reason !== "aborted") {
        return { status: "rejected", board, reason, message, hit: [] };
      }
    }

    if (answer.reason === "overloaded") successors()?.onOverloaded();
    else successors()?.rewind();
    const { client, at } = name;
    const inDoubt = edit.doubts.size > 0;
    const mayBeApplied = inDoubt || name.earlier !== undefined;
    // No server takes a resend under a user's former name, so none says that it has expired.
    const isStranded =
      inDoubt &&
      answer.status === "invalid" &&
      hasFormerName(client, names.client) &&
      !hasPatience(answer);
    const expiry = isStranded && (await expiryOf(fleet, decider, Math.max(at, edit.restampedAt)));
    if (answer.status === "rejected") {
      // A board that is down aborts a move, but so does one that is full, which may never end.
      const isHalfSpent = deadline - environment.now() < fleet.settings.patienceMs / 2;
      if (edit.isKept && isHalfSpent && (await isVoterDown(fleet, edit)))
        deadline = environment.now() + fleet.settings.patienceMs;
      // This outcome is final for this name, so it is safe to retry under a new one.
      const isLast = inDoubt && name.earlier?.length === MAX_EARLIER_NAMES;
      if (!hasPatience(answer) || isLast) return ended("failed", answer);
      name = undefined;
      await retries.pause(answer.retryAfterMs);
    } else if (answer.beforeLoss) {
      // A new time and the present era tell the board that the edit has had no outcome.
      if (answer.era !== undefined) names.onEraTold(decider, answer.era);
      if (!hasPatience(answer) && !mayBeApplied) return ended("failed", answer);
      if (edit.restampedAt !== 0) {
        // This server's clock must be slow.
        fleet.moveOn(decider, fleet.linkFor(decider));
        await retries.pause();
        await fleet.ask(decider, { type: "ping" }, retries);
      }
      edit.restampedAt = fleet.time() ?? at;
    } else if (early && (answer.reason === "out_of_order" || answer.status === "invalid")) {
      // It is sent again at once. Without `follows` it may be valid, if only because it is shorter.
    } else if (isRetryable(answer)) {
      // An outage renews the patience of an edit in doubt too, which may yet be held or aborted.
      if (!hasPatience(answer) && !mayBeApplied) return ended("failed", answer);
      await retries.pause(answer.retryAfterMs);
    } else if (answer.reason === "expired" ? !mayBeApplied : !inDoubt) {
      // The timestamp is wrong if this machine has slept, or the servers' clocks have been set,
      // since the client last received the servers' time.
      const isExpired = answer.reason === "expired";
      const mayBeAhead = answer.reason === "malformed";
      if (!(isExpired || mayBeAhead) || !hasPatience(answer)) return ended("failed", answer);
      await fleet.ask(decider, { type: "ping" }, retries);
      const isAhead = at - (fleet.time() ?? at) > MAX_AHEAD_MILLIS / 2;
      const isRenamed = hasFormerName(client, names.client);
      if (!isExpired && !isAhead && !isRenamed) return ended("failed", answer);
      name = undefined;
      await retries.pause();
    } else if (answer.reason === "expired" || expiry === "expired") {
      const outcome = await search(name, answer);
      if (outcome?.status === "failed" && (edit.isKept || hasPatience(answer))) {
        // The edit expired in an outage, while no client was running, or because its time was taken
        // before a sleep. Its old name can never be applied.
        deadline = environment.now() + fleet.settings.patienceMs;
        name = undefined;
      } else if (outcome !== undefined) {
        return outcome;
      }
      await retries.pause();
    } else if (isStranded) {
      // Until it has expired, its absence from the history proves nothing.
      const outcome: Outcome | undefined =
        isAbsent && expiry === "not yet" ? undefined : await search(name, answer);
      if (outcome?.status === "confirmed") return outcome;
      if (outcome && (outcome.status !== "failed" || expiry !== "not yet"))
        return ended("unknown", answer);
      isAbsent ||= outcome !== undefined;
      await retries.pause();
    } else {
      // An earlier attempt may have been valid: this server's clock, or the token, may be at fault.
      if (!hasPatience(answer)) return ended("unknown", answer);
      if (answer.reason === "malformed" && !hasFormerName(client, names.client)) {
        // Every other server would say the same, and the board's later edits are waiting.
        if (await isTimelyAtServer(fleet, decider, at, retries)) return ended("unknown", answer);
      }
      fleet.moveOn(decider, fleet.linkFor(decider));
      await retries.pause();
    }
  }
  return undefined;
}
