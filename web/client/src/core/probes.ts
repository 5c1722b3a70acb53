/** What a submission asks the servers besides its edit. */

import type { Fleet } from "./fleet.ts";
import type { LocalEdit } from "./local-edit.ts";
import type { Retries } from "./retry.ts";
import type { Names } from "./submission.ts";
import { isRetryable, type Ok, type Snapshot, type Verdict } from "./wire.ts";

/** How far ahead of a server's clock the API lets `at` be. */
export const MAX_AHEAD_MILLIS = 60_000;

export async function isVoterDown(fleet: Fleet, edit: LocalEdit): Promise<boolean> {
  const voters = edit.boards.filter((board) => board !== edit.decider);
  return (await Promise.all(voters.map((board) => readOnce(fleet, board)))).some(isRetryable);
}

/** Without a `seq` from before an edit, history that is gone would leave its outcome in doubt. */
export async function learnSeq(fleet: Fleet, names: Names, board: string): Promise<void> {
  const head = await readOnce(fleet, board);
  if (head.status === "ok") names.see(board, head.seq, head.era);
  else if (!isRetryable(head)) names.see(board, 0);
}

function readOnce(fleet: Fleet, board: string) {
  return fleet.ask<Ok<Snapshot>>(board, { type: "read", board }, fleet.retries());
}

/** Whether the board's present server shows that this timestamp is not ahead of its clock. */
export async function isTimelyAtServer(fleet: Fleet, board: string, at: number, retries: Retries) {
  const link = fleet.linkFor(board);
  const pong = await fleet.ask<Ok<{ time: number }>>(board, { type: "ping" }, retries);
  if (pong.status !== "ok" || fleet.linkFor(board) !== link) return false;
  return at - pong.time <= MAX_AHEAD_MILLIS / 2;
}

/**
 * Asks whether every edit with this timestamp has expired on the board. The question is an edit of a
 * new client that follows one which was never sent, so the board cannot apply it.
 */
export async function expiryOf(
  fleet: Fleet,
  board: string,
  at: number,
): Promise<"expired" | "not yet" | "unknown"> {
  if (fleet.closed || !fleet.linkFor(board).knowsFollows) return "unknown";
  const client = fleet.environment.uniqueId();
  const probe = { client, n: 2, follows: 1, at, timeoutMs: 2_000, boards: { [board]: [] } };
  const answer = await fleet.ask<Verdict>(board, { type: "edit", ...probe }, fleet.retries());
  if (isRetryable(answer)) return "not yet";
  const isExpired =
    answer.status === "invalid" && answer.reason === "expired" && !answer.beforeLoss;
  return isExpired ? "expired" : "unknown";
}
