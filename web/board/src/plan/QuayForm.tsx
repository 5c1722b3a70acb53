import { useView } from "@tessera/client/react";
import { ArrowDown, ArrowUp, Plus, Trash2, X } from "lucide-react";
import { type FormEvent, useState } from "react";
import { titleOf } from "../shell/directory.ts";
import { count, Dialog, IconButton } from "../shell/widgets.tsx";
import type { Editor } from "./editor.ts";
import type { PlanBoard } from "./moves.ts";
import { explain } from "./outcomes.ts";
import { draftOf, nextName, opsFor, problemWith, type QuayDraft, type Row } from "./quay.ts";
import { carriedOver, changesAnother } from "./quay-clash.ts";
import { keepSentForm, type QuayTyping, sinceSaved, unlessBlank } from "./quay-typing.ts";

const ZONES = ["UTC", ...Intl.supportedValuesOf("timeZone")];

/** Edits a board's berths, cranes and time zone, and saves all of the changes as one edit. */
export function QuayForm({ board, editor }: { board: PlanBoard; editor: Editor }) {
  const view = useView(board);
  const blank: QuayTyping = { seen: view, draft: draftOf(view.state) };
  // The editor keeps all of the form's state, since the form may be reopened while it is being saved.
  const typing = editor.quayDrafts.get(board.id) ?? blank;
  const [merger, setMerger] = useState<string>();
  const { seen, draft, sent, failure = merger } = typing;
  const saving = sent !== undefined;
  const base = seen.state;
  const problem = problemWith(draft);
  const calls = [...view.state.calls.values()];

  const keep = (next: QuayTyping) => editor.keepQuayDraft(board.id, () => unlessBlank(next));
  const setDraft = (changed: QuayDraft) => keep({ seen, draft: changed, sent });
  const onClose = () => editor.setEquipping((open) => (open === board.id ? undefined : open));

  function discard() {
    editor.keepQuayDraft(board.id, () => undefined);
    onClose();
  }

  async function save(event: FormEvent) {
    event.preventDefault();
    if (saving) return;
    const now = board.current();
    // The form may show an edit that was pending when it was filled, and has been rejected since.
    const isStale =
      seen.pending.some(
        ({ edit }) => edit && !["pending", "confirmed"].includes(edit.state.status),
      ) && JSON.stringify(draftOf(base)) !== JSON.stringify(draftOf(now.state));
    const ops =
      isStale || changesAnother(draft, seen, now) ? undefined : opsFor(draft, base, now.state);
    if (ops === undefined) {
      const { draft: merged, lost } = carriedOver(draft, seen, now);
      keep({ seen: now, draft: merged });
      const except = lost.length > 0 ? `, except for ${lost.join(", ")}` : "";
      return setMerger(
        `Someone was quicker, so nothing is saved yet. The form now has their changes and yours${except}.`,
      );
    }
    if (ops.length === 0) return discard();
    setMerger(undefined);
    keep({ seen, draft, sent: draft });
    const edit = editor.send(board, ops);
    keepSentForm(edit, typing);
    const outcome = await edit.outcome;
    const notice =
      outcome.status === "rejected" && explain(outcome, board.current().state, undefined);
    const left = editor.keepQuayDraft(board.id, (latest = typing) => {
      if (outcome.status === "confirmed") return sinceSaved(latest, outcome.seqs[board.id] ?? 0);
      const failure = notice ? `${notice.title}. ${notice.detail}` : outcome.message;
      return unlessBlank({ seen, draft: latest.draft, failure });
    });
    if (outcome.status === "confirmed" && left === undefined) onClose();
  }

  return (
    <Dialog label="Berths and cranes" onClose={onClose}>
      <header>
        <h2>Berths and cranes of {titleOf(board.id)}</h2>
        <IconButton icon={X} label="Close" onClick={onClose} />
      </header>
      <form className="quay" onSubmit={save}>
        <fieldset className="body">
          <label className="field">
            Time zone of the port
            <select
              value={draft.timeZone}
              onChange={(e) => setDraft({ ...draft, timeZone: e.target.value })}
            >
              <option value="">None: each planner sees their own</option>
              {[...new Set([...ZONES, base.timeZone ?? "UTC"])].map((zone) => (
                <option key={zone}>{zone}</option>
              ))}
            </select>
          </label>
          <EquipmentList
            noun="Berth"
            first="B1"
            rows={draft.berths}
            inUse={calls.map(({ berth }) => berth)}
            onChange={(berths) => setDraft({ ...draft, berths })}
          />
          <EquipmentList
            noun="Crane"
            first="QC1"
            rows={draft.cranes}
            inUse={calls.flatMap(({ cranes }) => cranes)}
            onChange={(cranes) => setDraft({ ...draft, cranes })}
          />
        </fieldset>
        <footer>
          <p role="status" className={(problem ?? failure) && "warn"}>
            {[failure, problem].filter(Boolean).join(" ") ||
              "List them in their order along the quay. Calls follow a new name."}
          </p>
          {editor.quayDrafts.has(board.id) && !saving && (
            <button type="button" className="button" onClick={discard}>
              Discard
            </button>
          )}
          <button
            type="submit"
            className="button primary"
            disabled={saving || problem !== undefined || !editor.canEdit(board)}
          >
            {saving ? "Saving…" : "Save"}
          </button>
        </footer>
      </form>
    </Dialog>
  );
}

interface ListProps {
  readonly noun: string;
  /** The name that is suggested for an empty list. */
  readonly first: string;
  readonly rows: readonly Row[];
  /** Has each name once for every call that needs it. */
  readonly inUse: readonly string[];
  onChange(rows: readonly Row[]): void;
}

function EquipmentList({ noun, first, rows, inUse, onChange }: ListProps) {
  const uses = Map.groupBy(inUse, (name) => name);
  const move = (row: Row, to: number) =>
    onChange(rows.filter((each) => each !== row).toSpliced(to, 0, row));
  const key = Math.max(-1, ...rows.map((row) => row.key)) + 1;
  return (
    <fieldset className="field">
      <legend>{noun}s</legend>
      {rows.map((row, index) => {
        const { name, was } = row;
        const calls = (was && uses.get(was)?.length) || 0;
        return (
          <div key={row.key} className="entry">
            <input
              aria-label={`${noun} ${index + 1}`}
              value={name}
              // biome-ignore lint/a11y/noAutofocus: the user has just asked for this row.
              autoFocus={was === undefined}
              onChange={(e) => onChange(rows.with(index, { ...row, name: e.target.value }))}
            />
            <small>{calls > 0 && count(calls, "call")}</small>
            <IconButton
              icon={ArrowUp}
              label={`Move ${name} up`}
              disabled={index === 0}
              onClick={() => move(row, index - 1)}
            />
            <IconButton
              icon={ArrowDown}
              label={`Move ${name} down`}
              disabled={row === rows.at(-1)}
              onClick={() => move(row, index + 1)}
            />
            <IconButton
              icon={Trash2}
              label={`Remove ${name}`}
              title={calls > 0 ? "Move or cancel its calls first" : `Remove ${name}`}
              disabled={calls > 0}
              onClick={() => onChange(rows.toSpliced(index, 1))}
            />
          </div>
        );
      })}
      <button
        type="button"
        className="button"
        onClick={() => onChange([...rows, { key, name: nextName(rows, first) }])}
      >
        <Plus size={14} /> Add a {noun.toLowerCase()}
      </button>
    </fieldset>
  );
}
