import type { Amendment, Call } from "@tessera/client/berth-plan";
import { useView } from "@tessera/client/react";
import { ArrowRightLeft, SearchX, Trash2, X } from "lucide-react";
import { type FormEvent, useEffect, useMemo, useRef, useState } from "react";
import { duration, type Zone, zoneOf } from "../chart/time.ts";
import { titleOf } from "../shell/directory.ts";
import { EmptyState, IconButton } from "../shell/widgets.tsx";
import { CustomFields } from "./CustomFields.tsx";
import { nameOf } from "./describe.ts";
import type { Editor, Selection } from "./editor.ts";
import {
  amended,
  callsDuring,
  movedAcross,
  opsOf,
  type PlanBoard,
  type Proposal,
  rebased,
} from "./moves.ts";
import { explain } from "./outcomes.ts";

interface Props {
  readonly board: PlanBoard;
  readonly selection: Selection;
  readonly editor: Editor;
}

/** What has been typed, and the call as it was then: saving must not undo a colleague's change. */
interface Typed {
  readonly base: Call;
  readonly set: Amendment;
}

/** Books a call, or amends one. What is typed shows on the chart before it is saved. */
export function CallForm({ board, selection, editor }: Props) {
  const plan = useView(board).state;
  const { draft } = selection;
  const stored = plan.calls.get(selection.id);
  const [typed, setTyped] = useState<Typed>();
  const [saving, setSaving] = useState(false);
  const form = useRef<HTMLFormElement>(null);
  const { setPreview } = editor;

  const proposal = useMemo((): Proposal | undefined => {
    if (draft) return { to: board, call: { ...draft, ...typed?.set }, quay: board.current().state };
    return typed && amended(board, typed.base, typed.set);
  }, [board, draft, typed]);
  const unsent = saving ? undefined : proposal;

  useEffect(() => {
    setPreview(unsent);
    return () => setPreview(undefined);
  }, [unsent, setPreview]);

  useEffect(() => {
    if (selection.focus)
      form.current?.querySelector<HTMLElement>(`[name=${selection.focus}]`)?.focus();
  }, [selection]);

  const toChart = () => editor.surfaces.get(board.id)?.frame.focus();
  function close() {
    editor.select(board, undefined);
    toChart();
  }

  const call = proposal?.call ?? stored;
  if (call === undefined) {
    return (
      <aside className="panel">
        <EmptyState icon={SearchX} title="This call is gone">
          <p>It has been cancelled, or moved to another board.</p>
          <button type="button" className="button" onClick={close}>
            Close
          </button>
        </EmptyState>
      </aside>
    );
  }

  const change = (set: Amendment) =>
    setTyped({ base: typed?.base ?? call, set: { ...typed?.set, ...set } });

  async function save(event: FormEvent) {
    event.preventDefault();
    const edit = unsent && editor.submit(unsent);
    toChart();
    if (!edit) return;
    setSaving(true);
    const outcome = await edit.outcome;
    const { status } = outcome;
    setSaving(false);
    // The typing is kept unless it was saved. Once the planner has been told that the call has
    // changed, it applies to the call as it has become.
    const isWarned = status === "rejected" && outcome.reason === "changed";
    const base = isWarned ? board.current().state.calls.get(selection.id) : undefined;
    setTyped((kept) => {
      if (status === "confirmed") return undefined;
      return kept && base ? { base, set: rebased(kept.set, kept.base, base) } : kept;
    });
    if (status === "confirmed" && draft && form.current) editor.select(board, draft.id);
  }

  const op = unsent && opsOf(unsent)[0]?.op;
  const backwards = call.start >= call.end;
  const conflict = op && !backwards ? board.check(op) : undefined;
  const warning = conflict && explain(conflict, plan, call);
  const holders = new Map(
    callsDuring(plan, call, call.id).flatMap((other) =>
      other.cranes.map((crane) => [crane, other]),
    ),
  );
  const zone = zoneOf(plan);
  const editable = editor.canEdit(board);
  const other = editor.otherThan(board);
  const title = draft ? "Book a call" : nameOf(stored ?? call);
  return (
    <form
      ref={form}
      className="panel"
      aria-label="Call"
      onSubmit={save}
      onKeyDown={({ key }) => key === "Escape" && close()}
    >
      <header>
        <div>
          <h2>{title}</h2>
          <small>
            {titleOf(board.id)}
            {stored &&
              (stored.version < 0 ? " · pending" : ` · confirmed in edit ${stored.version}`)}
          </small>
        </div>
        <IconButton icon={X} label="Close" onClick={close} />
      </header>
      {/* Without a field that takes the focus, the keyboard could not scroll the form. */}
      <div className="scrolls" tabIndex={editable ? undefined : 0}>
        <fieldset className="body" disabled={!editable || saving}>
          <label className="field">
            Vessel
            <input
              name="vessel"
              value={call.vessel}
              maxLength={64}
              autoComplete="off"
              placeholder="None: the berth is closed"
              onChange={(e) => change({ vessel: e.target.value })}
            />
          </label>
          <label className="field">
            Berth
            <select value={call.berth} onChange={(e) => change({ berth: e.target.value })}>
              {plan.berths.map((berth) => (
                <option key={berth} value={berth}>
                  {berth}
                </option>
              ))}
            </select>
          </label>
          <TimeField
            label="Arrival"
            hint={`${zone.name}, ${zone.offsetLabel(call.start)}`}
            zone={zone}
            time={call.start}
            onChange={(start) => change({ start })}
          />
          <TimeField
            label="Departure"
            hint={backwards ? "" : `${duration(call.end - call.start)} alongside`}
            zone={zone}
            time={call.end}
            onChange={(end) => change({ end })}
          />
          <fieldset className="field">
            <legend>Cranes</legend>
            <div className="chips">
              {plan.cranes.map((crane) => {
                const holder = holders.get(crane);
                const toggled = () =>
                  plan.cranes.filter((each) => call.cranes.includes(each) !== (each === crane));
                return (
                  <label
                    key={crane}
                    data-taken={holder !== undefined}
                    title={holder ? `Taken by ${nameOf(holder)}` : "Free"}
                  >
                    <input
                      type="checkbox"
                      name="cranes"
                      aria-label={crane}
                      checked={call.cranes.includes(crane)}
                      onChange={() => change({ cranes: toggled() })}
                    />
                    {crane}
                  </label>
                );
              })}
            </div>
          </fieldset>
          <label className="field">
            Note
            <textarea
              rows={3}
              maxLength={4096}
              value={call.note}
              onChange={(e) => change({ note: e.target.value })}
            />
          </label>
          <CustomFields
            plan={plan}
            fields={call.fields ?? {}}
            onChange={(fields) => change({ fields })}
          />
          {backwards && <p className="notice warn">The departure must come after the arrival.</p>}
          {warning && (
            <p className="notice warn">
              <span>
                <b>{warning.title}.</b> {warning.detail}
              </span>
            </p>
          )}
          {stored && other && !typed && !draft && (
            <button
              type="button"
              className="button"
              disabled={!editor.canEdit(other)}
              onClick={() => editor.submit(movedAcross(board, stored, other))}
            >
              <ArrowRightLeft size={14} /> Move to {titleOf(other.id)}
            </button>
          )}
        </fieldset>
      </div>
      <footer>
        <button type="submit" className="button primary" disabled={!editable || !op || backwards}>
          {saving ? "Saving…" : draft ? "Book" : "Save"}
        </button>
        {stored && !draft && (
          <button
            type="button"
            className="button danger"
            disabled={!editable}
            onClick={() => editor.cancel(board, stored)}
          >
            <Trash2 size={14} /> Cancel call
          </button>
        )}
      </footer>
    </form>
  );
}

function TimeField(props: {
  label: string;
  hint: string;
  zone: Zone;
  time: number;
  onChange(time: number): void;
}) {
  // A half-typed date is no time at all, and must stay in the field until it is whole.
  const [partial, setPartial] = useState<string>();
  return (
    <label className="field">
      <span>
        {props.label} <small>{props.hint}</small>
      </span>
      <input
        type="datetime-local"
        value={partial ?? props.zone.toField(props.time)}
        onBlur={() => setPartial(undefined)}
        onChange={({ target: { value } }) => {
          const whole = /^2\d{3}-/.test(value);
          setPartial(whole ? undefined : value);
          if (whole) props.onChange(props.zone.fromField(value));
        }}
      />
    </label>
  );
}
