/** The WebSocket's messages, as docs/api.md gives them. */

import type { Applied, Held, Outcome, Server } from "./api.ts";

export interface Request {
  readonly type:
    | "hello"
    | "ping"
    | "cluster"
    | "edit"
    | "read"
    | "history"
    | "retention"
    | "watch"
    | "presence";
  readonly [field: string]: unknown;
}

export interface Denial {
  readonly status: "refused" | "unknown" | "invalid";
  readonly reason: string;
  readonly message: string;
  readonly retryAfterMs?: number;
  /** There is `no_such_board` only because it has been deleted. */
  readonly deleted?: boolean;
  /** The edit is `expired` only because its board has had a loss since its `at`. */
  readonly beforeLoss?: boolean;
  /** The board's present era, if the attempt has named another. */
  readonly era?: string;
}

export type Ok<Fields> = { readonly status: "ok" } & Fields;
export type Answer<Success = Ok<object>> = (Success | Denial) & {
  readonly try?: string;
  readonly slow?: boolean;
  readonly busy?: boolean;
};

export type Verdict =
  | { readonly status: "confirmed"; readonly seqs: Record<string, number> }
  | {
      readonly status: "rejected";
      readonly board: string;
      readonly reason: string;
      readonly message: string;
      readonly retryAfterMs?: number;
    };

export interface Cluster {
  readonly id?: string;
  readonly features?: readonly string[];
  readonly server: string;
  readonly servers: readonly Server[];
}

export interface Snapshot {
  readonly seq: number;
  readonly era?: string;
  readonly hash: string;
  readonly view: number;
  readonly state: unknown;
  readonly pending: readonly Held<unknown>[];
}

export interface PresenceEvent {
  readonly type: "presence";
  readonly subject: string;
  readonly client: string;
  readonly data: unknown;
}

export type Event = { readonly board: string } & (
  | ({ readonly type: "snapshot" } & Snapshot)
  | ({ readonly type: "edit" } & Applied<unknown>)
  | { readonly type: "view"; readonly view: number; readonly members: readonly string[] }
  | { readonly type: "pending"; readonly pending: readonly Held<unknown>[] }
  | { readonly type: "stalled"; readonly reason: string }
  | { readonly type: "live" }
  | { readonly type: "ended"; readonly reason?: string }
  | PresenceEvent
);

export type Message =
  | Event
  | { readonly type: "leaving" }
  | ({ readonly type: "answer"; readonly ref: number; readonly time?: number } & Answer);

/** Whether the failure is transient, so that a retry or another server may succeed. */
export function isRetryable(answer: { readonly status: string }): answer is Denial & {
  readonly status: "refused" | "unknown";
} {
  return answer.status === "refused" || answer.status === "unknown";
}

/** Whether another token may help. A revoked one is replaced like any other that is turned down. */
export function isTokenProblem({ reason }: { readonly reason: string }): boolean {
  return reason === "unauthorized" || reason === "revoked";
}

/** The outcome of an edit that is given up. */
export function ended(
  status: "failed" | "unknown",
  why: { reason: string; message: string },
): Outcome {
  return { status, reason: why.reason, message: why.message };
}

/** A request that failed permanently. */
export class TesseraError extends Error {
  override readonly name = "TesseraError";
  readonly reason: string;

  constructor(why: { readonly reason: string; readonly message: string }) {
    super(why.message);
    this.reason = why.reason;
  }
}
