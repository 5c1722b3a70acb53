/** What has been typed into the form of berths and cranes, before and while it is saved. */

import type { Edit } from "@tessera/client";
import type { PlanOp } from "@tessera/client/berth-plan";
import { draftOf, type QuayDraft, type Row, savedName } from "./quay.ts";
import type { Seen } from "./renames.ts";

export interface QuayTyping {
  /** The view that the form was filled from. */
  readonly seen: Seen;
  readonly draft: QuayDraft;
  /** The form as it is being saved, if it is. Typing goes on in `draft`. */
  readonly sent?: QuayDraft | undefined;
  /** Why the last attempt to save it failed. */
  readonly failure?: string;
}

/** Whether it has changes that are in no edit yet. */
export function isUnsent({ seen, draft, sent }: QuayTyping): boolean {
  const textOf = (each: QuayDraft) =>
    JSON.stringify(each, (name, value) => (name === "key" ? undefined : value));
  return textOf(draft) !== textOf(sent ?? draftOf(seen.state));
}

export function unlessBlank(typing: QuayTyping): QuayTyping | undefined {
  return typing.sent || isUnsent(typing) ? typing : undefined;
}

/** Returns what has been typed since the form was sent, as changes of the quay that it saved. */
export function sinceSaved(typing: QuayTyping, seq: number): QuayTyping | undefined {
  const { draft, sent } = typing;
  if (sent === undefined || !isUnsent(typing)) return undefined;
  const renamed = (list: "berths" | "cranes") =>
    draft[list].map((row): Row => {
      const saved = sent[list].find(({ key, was }) => key === row.key && was === row.was);
      return saved ? { ...row, was: savedName(saved) } : row;
    });
  const [berths, cranes] = [sent.berths.map(savedName), sent.cranes.map(savedName)];
  return {
    seen: seenAt(seq, { berths, cranes, timeZone: sent.timeZone || undefined }),
    draft: { ...draft, berths: renamed("berths"), cranes: renamed("cranes") },
  };
}

function seenAt(seq: number, quay: Omit<Seen["state"], "calls">): Seen {
  return { seq, state: { ...quay, calls: new Map() }, recent: [], pending: [] };
}

/**
 * Stores the form beside its pending edit, for a later page that hears of a rejection. The edit
 * itself does not tell a rename from a removal and an addition.
 */
export function keepSentForm(edit: Edit, { seen, draft }: QuayTyping): void {
  const { calls: _, ...quay } = seen.state;
  try {
    localStorage.setItem(keyOf(edit), JSON.stringify({ seq: seen.seq, quay, draft }));
  } catch {
    // The storage is full. The report of a rejection still lists the names.
  }
}

/** Forgets the form that the edit was made from, and returns it. */
export function takeSentForm(edit: Edit): QuayTyping | undefined {
  if ((edit.parts[0]?.ops[0] as PlanOp | undefined)?.op !== "equip") return undefined;
  const text = localStorage.getItem(keyOf(edit));
  if (text === null) return undefined;
  localStorage.removeItem(keyOf(edit));
  const { seq, quay, draft } = JSON.parse(text);
  return { seen: seenAt(seq, quay), draft };
}

function keyOf({ parts: [part] }: Edit): string {
  const equips = part?.ops.filter((op) => (op as PlanOp).op === "equip");
  return `tessera.quay ${part?.board} ${JSON.stringify(equips)}`;
}
