/** The changes that a server prepares: how each is asked for, and how it is sent. */

import type { Applied, Client, Edit, Outcome } from "@tessera/client";
import { berthPlan, type Plan, type PlanOp } from "@tessera/client/berth-plan";
import { exists } from "../catalog/listing.ts";
import { titleOf } from "../shell/directory.ts";
import { HttpError, jsonOf } from "../shell/http.ts";

const MAX_ATTEMPTS = 30;
const RETRY_MS = 200;

/** After so many, a board counts as too busy for `ifSeq`, and the calls' versions must do. */
const ATTEMPTS_WITH_IF_SEQ = 3;

/** A change that has been computed, and waits for its user's word. */
export interface Change {
  /** The boards that it writes. */
  readonly boards: readonly string[];
  readonly before: Plan;
  readonly after: Plan;
  /** What its user should know before it is made. */
  readonly notes: readonly string[];
  /** Each names a ship that it may lose or double. */
  readonly warnings: readonly string[];
  send(): Promise<Outcome>;
}

interface Part {
  readonly board: string;
  readonly seq: number;
  readonly steps: readonly (readonly PlanOp[])[];
}

/** The answer of `POST /v1/previews`. */
interface Prepared {
  readonly parts: readonly [Part, ...Part[]];
  readonly warnings: readonly string[];
  readonly copySeq?: number;
  readonly client?: string;
}

const sentFromPreview = new WeakSet<Edit>();

/** The preview reports the outcome of such an edit. */
export const isFromPreview = (edit: Edit): boolean => sentFromPreview.has(edit);

function outcomeOf(edit: Edit): Promise<Outcome> {
  sentFromPreview.add(edit);
  return edit.outcome;
}

export const planIn = (state: unknown): Plan => berthPlan.load(state).state();

/** Sends a request that is safe to repeat. */
async function ask<T>(client: Client, method: string, path: string, body: object): Promise<T> {
  for (let attempt = 1; ; attempt++) {
    try {
      return await jsonOf<T>(client.fetch(path, { method, body: JSON.stringify(body) }));
    } catch (error) {
      if (!(error instanceof HttpError && error.status >= 500) || attempt === MAX_ATTEMPTS) {
        throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }
}

const prepare = (client: Client, request: object) =>
  ask<Prepared>(client, "POST", "/v1/previews?timeoutMs=20000", request);

function previewOf(state: unknown, { parts, warnings }: Prepared): Omit<Change, "send"> {
  const [{ steps }, ...others] = parts;
  const copy = berthPlan.load(state);
  const before = copy.state();
  for (const ops of steps) copy.apply(ops, Number.MAX_SAFE_INTEGER);
  const notes = [
    steps.length > 1 &&
      `This takes ${steps.length} edits. Between them the changed calls are missing, and they stay so if one fails.`,
    others.length > 0 &&
      `This also changes ${others.map(({ board }) => titleOf(board)).join(" and ")}.`,
  ].filter((note) => note !== false);
  return { boards: parts.map(({ board }) => board), before, after: copy.state(), notes, warnings };
}

async function previewOn(client: Client, prepared: Prepared): Promise<Omit<Change, "send">> {
  const [{ board, seq }] = prepared.parts;
  return previewOf((await client.readAt(board, { seq })).state, prepared);
}

/** Only the first step can have `ifSeq`, since stopping after it leaves calls cancelled. */
async function sendSteps(client: Client, { board, steps }: Part, ifSeq?: number) {
  let outcome: Outcome = { status: "confirmed", seqs: {} };
  const seqs: number[] = [];
  for (const ops of steps) {
    const guard: { ifSeq?: number } = seqs.length === 0 && ifSeq !== undefined ? { ifSeq } : {};
    outcome = await outcomeOf(client.edit({ board, ops, ...guard }));
    if (outcome.status !== "confirmed") break;
    seqs.push(outcome.seqs[board] ?? 0);
  }
  const [first] = seqs;
  if (outcome.status !== "confirmed" && first !== undefined) {
    const message = `only ${seqs.length} of the ${steps.length} edits were made, since ${outcome.message}. The history can put the plan back to edit ${first - 1}`;
    outcome = { ...outcome, message };
  }
  return { outcome, seqs };
}

/** Gives a board another state, unless anybody else changes it meanwhile. */
async function overwriting(client: Client, board: string, to: object): Promise<Change> {
  const prepared = await prepare(client, { board, to });
  const [part] = prepared.parts;
  return {
    ...(await previewOn(client, prepared)),
    async send() {
      const { outcome, seqs } = await sendSteps(client, part, part.seq);
      if (outcome.status === "confirmed" && seqs.some((seq, i) => seq !== (seqs[0] ?? 0) + i)) {
        const message = "all edits were made, but others have changed the plan between them";
        return { status: "unknown", reason: "changed", message };
      }
      return outcome;
    },
  };
}

export function puttingBack(client: Client, board: string, seq: number): Promise<Change> {
  return overwriting(client, board, { board, seq });
}

export async function importing(client: Client, board: string, file: File): Promise<Change> {
  let csv: string;
  try {
    csv = new TextDecoder("utf-8", { fatal: true }).decode(await file.arrayBuffer());
  } catch {
    throw new Error(`${file.name} is not UTF-8 text; save it as “CSV UTF-8”`);
  }
  return overwriting(client, board, { csv });
}

/**
 * Sends an undo or an apply. Its preview may have been open for long, so it is prepared again, which
 * gives the same changes or fails if a colleague's edit is in their way.
 */
async function sendMerge(client: Client, request: object, shown: Prepared): Promise<Outcome> {
  for (let attempt = 1; ; attempt++) {
    const { parts, warnings } = await prepare(client, request);
    const unseen = warnings.find((it) => !shown.warnings.includes(it));
    if (unseen) throw new Error(unseen);
    const [part] = parts;
    const move = parts.flatMap(({ board, steps }) => steps.map((ops) => ({ board, ops })));
    const { outcome, seqs } =
      parts.length > 1
        ? { outcome: await outcomeOf(client.edit(...move)), seqs: [] }
        : await sendSteps(client, part, attempt > ATTEMPTS_WITH_IF_SEQ ? undefined : part.seq);
    if (outcome.status !== "rejected" || seqs.length > 0 || attempt === MAX_ATTEMPTS) {
      return outcome;
    }
  }
}

export async function undoing(client: Client, { board, seq }: Applied<PlanOp>): Promise<Change> {
  const request = { undo: { board, seq } };
  const prepared = await prepare(client, request);
  return {
    ...(await previewOn(client, prepared)),
    send: () => sendMerge(client, request, prepared),
  };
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
  const prepared = await prepare(client, { apply: { board: copy } });
  if (prepared.parts[0].board !== source.board) throw new Error("the copy’s label has changed");
  const request = { board: source.board, apply: { board: copy, seq: prepared.copySeq } };
  return {
    ...(await previewOn(client, prepared)),
    async send() {
      const outcome = await sendMerge(client, request, prepared);
      if (outcome.status === "confirmed") {
        // Without the label a second apply is refused, so nothing is done twice.
        const label = { appliedUpTo: `${prepared.copySeq}` };
        await ask(client, "PATCH", `/v1/boards/${copy}/labels`, label).catch(() => undefined);
      }
      return outcome;
    },
  };
}

export async function copying(client: Client, board: string, copy: string): Promise<Change> {
  // This fails before an empty board is left behind, if the user may not read that name.
  await exists(client, copy);
  const prepared = await prepare(client, { copy: { board } });
  const [{ seq, steps }] = prepared.parts;
  return {
    ...previewOf(berthPlan.empty, prepared),
    boards: [copy],
    notes: [],
    async send() {
      await ask(client, "PUT", `/v1/boards/${copy}`, { app: "berth-plan" });
      const isUsed = (await client.findEdits(copy, { since: 0, limit: 1 })).events.length > 0;
      const left = await client.diff({ board: copy }, { state: berthPlan.empty });
      if (isUsed || left.steps.length > 0) throw new Error(`there is a board ${copy} already`);
      // These edits' name is the proof of where the copy came from.
      for (const [i, ops] of steps.entries()) {
        const name = { client: prepared.client, n: i + 1 };
        const edit = { ...name, ifSeq: left.fromSeq + i, boards: { [copy]: ops } };
        await ask(client, "POST", "/v1/edits", edit);
      }
      // The label comes last, since applying half a copy would cancel the other half.
      const labels = { copiedFrom: `${board}@${seq}`, appliedUpTo: null };
      await ask(client, "PATCH", `/v1/boards/${copy}/labels`, labels);
      return { status: "confirmed", seqs: { [copy]: left.fromSeq + steps.length } };
    },
  };
}
