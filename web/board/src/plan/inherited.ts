/** Edits that an earlier page made, and that did not go through. Their boards need not be open. */

import type { Client, Edit } from "@tessera/client";
import { berthPlan, type Call, type PlanOp } from "@tessera/client/berth-plan";
import { zoneOf } from "../chart/time.ts";
import { describeEdit, describeUnsaved, namesIn } from "./describe.ts";
import { type Draft, draftFor, typedInto } from "./draft.ts";
import { callsNamedBy, type PlanBoard, type PlanView, wantedBy } from "./moves.ts";
import { explain } from "./outcomes.ts";
import { type QuayTyping, takeSentForm } from "./quay-typing.ts";

const CHECK_QUAY = "Check the berth and cranes.";

export interface Recovered {
  /** Says which edit it was, with all of its text, and why it was not saved. */
  readonly report: string;
  /** What had been typed into a call's panel for it. */
  readonly draft: Draft | undefined;
  /** The form of berths and cranes that it was made from. */
  readonly quay: { readonly board: string; readonly typing: QuayTyping } | undefined;
}

const recoveries = new WeakMap<Edit, Promise<Recovered | undefined>>();

/** Whether the call that a failed edit amends still has its id, by the edit's own id. */
const keptIds = new WeakMap<Client, Map<number, Promise<boolean>>>();

/** Resolves with undefined if the edit is confirmed. All callers get the same answer. */
export function recover(client: Client, edit: Edit): Promise<Recovered | undefined> {
  const recovery = recoveries.get(edit) ?? recoverOnce(client, edit);
  recoveries.set(edit, recovery);
  return recovery;
}

async function recoverOnce(client: Client, edit: Edit): Promise<Recovered | undefined> {
  const outcome = await edit.outcome;
  const part = edit.parts.at(-1);
  const form = takeSentForm(edit);
  if (outcome.status === "confirmed" || part === undefined) return undefined;
  const board = client.open(part.board, berthPlan);
  const ops = part.ops as readonly PlanOp[];
  const ready = board.ready().catch(() => undefined);
  const earlier = keptIds.get(client) ?? new Map<number, Promise<boolean>>();
  const kept = ready.then(() => keepsItsId(board, ops[0], earlier));
  if (ops[0]?.op === "amend") keptIds.set(client, earlier.set(edit.id, kept));
  const [view, isOwn] = [await ready, await kept];
  const plan = view?.state;
  board.close();

  const names = namesIn(isOwn ? plan : undefined);
  const own = isOwn ? plan?.calls.get(callsNamedBy(ops)[0] ?? "") : undefined;
  const { detail } = describeEdit(ops, [], names, zoneOf(plan));
  const notice = outcome.status === "rejected" && explain(outcome, isOwn ? plan : undefined, own);
  const why = notice ? `${notice.title}. ${notice.detail}` : outcome.message;
  return {
    report: `${describeUnsaved(edit, names)}${detail && ` (${detail})`}. ${why}`,
    draft: view && isOwn && edit.parts.length === 1 ? draftOf(part.board, view, ops) : undefined,
    quay: form && {
      board: part.board,
      typing: { ...form, failure: "This was not saved before the page closed." },
    },
  };
}

/** Returns false unless the history shows that the call which is amended has kept its id. */
async function keepsItsId(
  board: PlanBoard,
  op: PlanOp | undefined,
  earlier: ReadonlyMap<number, Promise<boolean>>,
): Promise<boolean> {
  if (op?.op !== "amend" || op.ifVersion === undefined) return true;
  // A version that is still provisional names an earlier edit of the call, which has failed too.
  if (op.ifVersion < 0) return (await earlier.get(-op.ifVersion)) ?? false;
  const through = board.current().state.calls.get(op.id)?.version ?? 0;
  for (let after = op.ifVersion; after < through; ) {
    const page = await board.history(after).catch(() => undefined);
    if (!page || page.some(({ ops }) => ops.some((it) => it.op === "cancel" && it.id === op.id)))
      return false;
    after = page.at(-1)?.seq ?? through;
  }
  return true;
}

function draftOf(board: string, view: PlanView, ops: readonly PlanOp[]): Draft | undefined {
  const [op] = ops;
  const wanted = wantedBy(ops, view.state);
  if (wanted === undefined) return undefined;
  const stored = view.state.calls.get(wanted.id);
  if (stored === undefined) return bookingOf(board, view, wanted);
  if (op?.op !== "amend") return undefined;
  // The names of the berth and cranes may since have passed to others.
  const { berth, cranes, ...set } = op.set;
  if ((set.vessel ?? set.note ?? set.fields) === undefined) return undefined;
  const fields = { ...stored.fields, ...set.fields };
  // The edit does not tell what its planner saw, so any of these values may be a colleague's.
  const replaced = Object.fromEntries(
    Object.entries(stored).filter(([name, value]) => name in set && value),
  );
  const { detail } = describeEdit([{ ...op, set: replaced }], [], String, zoneOf(view.state));
  // An edit carries all fields, so one that differs may be a colleague's change or removal.
  const unsure = op.ifVersion === stored.version ? [] : Object.keys(set.fields ?? {});
  const clashes = unsure.map((name) => `field ${name}` as const);
  return {
    ...typedInto({ ...draftFor(board, view, stored), clashes }, { ...set, fields }),
    remarks: [
      `This was not saved before the page closed.${detail && ` Saving it replaces: ${detail}.`}`,
      ...((berth ?? cranes) ? [CHECK_QUAY] : []),
    ],
  };
}

function bookingOf(board: string, view: PlanView, wanted: Call): Draft {
  const { berths, cranes } = view.state;
  const call = {
    ...wanted,
    berth: berths.includes(wanted.berth) ? wanted.berth : "",
    cranes: wanted.cranes.filter((crane) => cranes.includes(crane)),
  };
  const blank = { ...call, vessel: "", note: "", fields: {} };
  return { ...draftFor(board, view, blank, true), call, remarks: [CHECK_QUAY] };
}
