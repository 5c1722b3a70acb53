import { useView } from "@tessera/client/react";
import { ArrowDown, ArrowUp, Plus, Trash2, X } from "lucide-react";
import { type FormEvent, useState } from "react";
import { titleOf } from "../shell/directory.ts";
import { count, Dialog, IconButton } from "../shell/widgets.tsx";
import type { Editor } from "./editor.ts";
import type { PlanBoard } from "./moves.ts";
import { explain } from "./outcomes.ts";
import { draftOf, nextName, opsFor, problemWith, type Row } from "./quay.ts";

const ZONES = ["UTC", ...Intl.supportedValuesOf("timeZone")];

/** Edits a board's berths, cranes and time zone, and saves all of the changes as one edit. */
export function QuayForm(props: { board: PlanBoard; editor: Editor; onClose(): void }) {
  const { board, editor, onClose } = props;
  const plan = useView(board).state;
  const [base, setBase] = useState(plan);
  const [draft, setDraft] = useState(() => draftOf(base));
  const [saving, setSaving] = useState(false);
  const [failure, setFailure] = useState<string>();
  const problem = problemWith(draft);
  const calls = [...plan.calls.values()];

  async function save(event: FormEvent) {
    event.preventDefault();
    const now = board.current().state;
    const ops = opsFor(draft, base, now);
    if (ops === undefined) {
      setBase(now);
      setDraft(draftOf(now));
      return setFailure("Someone was quicker. These are their changes: please make yours again.");
    }
    if (ops.length === 0) return onClose();
    setSaving(true);
    const outcome = await editor.send(board, ops).outcome;
    if (outcome.status === "confirmed") return onClose();
    setSaving(false);
    if (outcome.status !== "rejected") return setFailure(outcome.message);
    const { title, detail } = explain(outcome, board.current().state, undefined);
    setFailure(`${title}. ${detail}`);
  }

  return (
    <Dialog label="Berths and cranes" onClose={onClose}>
      <header>
        <h2>Berths and cranes of {titleOf(board.id)}</h2>
        <IconButton icon={X} label="Close" onClick={onClose} />
      </header>
      <form className="quay" onSubmit={save}>
        <fieldset className="body" disabled={saving}>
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
            {problem ??
              failure ??
              "List them in their order along the quay. Calls follow a new name."}
          </p>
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
              maxLength={64}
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
