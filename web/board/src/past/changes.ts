/** The changes that are made from a diff: how each is prepared, and how it is sent. */

import type { Applied, Client, Outcome, Part } from "@tessera/client";
import { berthPlan, type Plan, type PlanOp } from "@tessera/client/berth-plan";
import { titleOf } from "../shell/directory.ts";
import { jsonOf } from "../shell/http.ts";

/** A move's parts have their own boards' times, which are this close unless a clock is wrong. */
const MOVE_SPAN_MS = 600_000;

/** A change that has been computed, and waits for its user's word. */
export interface Change {
  readonly before: Plan;
  readonly after: Plan;
  /** Why it cannot be made now. */
  readonly obstacle?: string | undefined;
  /** What its user should know before it is made. */
  readonly warning?: string | undefined;
  send(force: boolean): Promise<Outcome>;
}

type Steps = readonly (readonly PlanOp[])[];

export const planIn = (state: unknown): Plan => berthPlan.load(state).state();

async function stateAt(client: Client, board: string, seq?: number): Promise<unknown> {
  if (seq !== undefined) return (await client.readAt(board, { seq })).state;
  return (await jsonOf<{ state: unknown }>(client.fetch(`/v1/boards/${board}`))).state;
}

function previewOf(state: unknown, steps: Steps): Omit<Change, "send"> {
  const copy = berthPlan.load(state);
  const before = copy.state();
  for (const ops of steps) {
    const conflict = copy.check(ops);
    if (conflict) {
      return {
        before,
        after: before,
        obstacle: `A later edit is in the way: ${conflict.message}.`,
      };
    }
    copy.apply(ops, Number.MAX_SAFE_INTEGER);
  }
  const warning =
    steps.length > 1
      ? `This takes ${steps.length} edits. Between them the changed calls are missing, and they stay so if one fails.`
      : undefined;
  return { before, after: copy.state(), warning };
}

async function sendSteps(client: Client, board: string, steps: Steps, ifSeq?: number) {
  let outcome: Outcome = { status: "confirmed", seqs: {} };
  for (const [index, ops] of steps.entries()) {
    const guard = index === 0 && ifSeq !== undefined && { ifSeq };
    outcome = await client.edit({ board, ops, ...guard }).outcome;
    if (outcome.status === "confirmed") continue;
    const done = index > 0 ? `only ${index} of the ${steps.length} edits were made, since ` : "";
    return { ...outcome, message: done + outcome.message };
  }
  return outcome;
}

export async function puttingBack(client: Client, board: string, toSeq: number): Promise<Change> {
  const { fromSeq, steps } = await client.diff<PlanOp>({ board }, { board, seq: toSeq });
  return {
    ...previewOf(await stateAt(client, board, fromSeq), steps),
    async send(force) {
      // The server looks for moves before it finds that one edit is too small.
      const outcome = await client.revert(board, { toSeq, ifSeq: fromSeq, force });
      const needsSteps = outcome.status === "failed" && outcome.reason === "too_large";
      return needsSteps ? sendSteps(client, board, steps, fromSeq) : outcome;
    },
  };
}

export async function importing(client: Client, board: string, file: File): Promise<Change> {
  let csv: string;
  try {
    csv = new TextDecoder("utf-8", { fatal: true }).decode(await file.arrayBuffer());
  } catch {
    throw new Error(`${file.name} is not UTF-8 text; save it as “CSV UTF-8”`);
  }
  const { fromSeq, steps } = await client.diff<PlanOp>({ board }, { csv });
  return {
    ...previewOf(await stateAt(client, board, fromSeq), steps),
    send: () => sendSteps(client, board, steps, fromSeq),
  };
}

/** A move is undone on all its boards at once, or a ship would be lost or doubled. */
export async function undoing(client: Client, edit: Applied<PlanOp>): Promise<Change> {
  const edits = [edit, ...(await Promise.all(edit.with.map((it) => partOn(client, it, edit))))];
  const diffs = await Promise.all(
    edits.map(({ board, seq }) => client.diff<PlanOp>({ board, seq }, { board, seq: seq - 1 })),
  );
  const steps = diffs[0]?.steps ?? [];
  const preview = previewOf(await stateAt(client, edit.board), steps);
  if (edit.with.length === 0)
    return { ...preview, send: () => sendSteps(client, edit.board, steps) };
  const parts: Part[] = edits.map(({ board }, i) => ({ board, ops: diffs[i]?.steps.flat() ?? [] }));
  return {
    ...preview,
    warning: `This also changes ${edit.with.map(titleOf).join(" and ")}.`,
    send: () => client.edit(...parts.filter(({ ops }) => ops.length > 0)).outcome,
  };
}

async function partOn(client: Client, board: string, move: Applied<PlanOp>) {
  const { subject, time } = move;
  const times = time && { since: Math.max(0, time - MOVE_SPAN_MS), until: time + MOVE_SPAN_MS };
  let after: number | undefined;
  do {
    const page = await client.findEdits<PlanOp>(board, { subject, ...times, after });
    const part = page.events.find((it) => it.client === move.client && it.n === move.n);
    if (part) return part;
    after = page.next;
  } while (after !== undefined);
  throw new Error(`the history of ${titleOf(board)} lacks its part of this move`);
}

/** Where a board was copied from, as its label `copiedFrom` says. */
export interface Source {
  readonly board: string;
  readonly seq: number;
}

export async function sourceOf(client: Client, board: string): Promise<Source | undefined> {
  const { labels } = await jsonOf<{ labels?: { copiedFrom?: string } }>(
    client.fetch(`/v1/boards/${board}`),
  );
  const [, source, seq] = /^([\w.-]+)@(\d+)$/.exec(labels?.copiedFrom ?? "") ?? [];
  return source === undefined ? undefined : { board: source, seq: Number(seq) };
}

export async function applying(client: Client, copy: string, source: Source): Promise<Change> {
  const { steps } = await client.diff<PlanOp>(source, { board: copy });
  return {
    ...previewOf(await stateAt(client, source.board), steps),
    send: () => sendSteps(client, source.board, steps),
  };
}

export async function copying(client: Client, board: string, copy: string): Promise<Change> {
  const { seq, state } = await jsonOf<{ seq: number; state: unknown }>(
    client.fetch(`/v1/boards/${board}`),
  );
  const send = (method: string, rest: string, body: object) =>
    jsonOf(client.fetch(`/v1/boards/${copy}${rest}`, { method, body: JSON.stringify(body) }));
  return {
    before: planIn(berthPlan.empty),
    after: planIn(state),
    async send() {
      await send("PUT", "", { app: "berth-plan" });
      const isUsed = (await client.findEdits(copy, { since: 0, limit: 1 })).events.length > 0;
      const left = await client.diff({ board: copy }, { state: berthPlan.empty });
      if (isUsed || left.steps.length > 0) throw new Error(`there is a board ${copy} already`);
      const { fromSeq, steps } = await client.diff<PlanOp>({ board: copy }, { board, seq });
      const outcome = await sendSteps(client, copy, steps, fromSeq);
      // The label comes last, since applying half a copy would cancel the other half.
      if (outcome.status === "confirmed") {
        await send("PATCH", "/labels", { copiedFrom: `${board}@${seq}` });
      }
      return outcome;
    },
  };
}
