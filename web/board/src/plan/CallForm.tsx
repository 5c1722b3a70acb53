import type { Amendment } from "@tessera/client/berth-plan";
import { useView } from "@tessera/client/react";
import { ArrowRightLeft, SearchX, Trash2, X } from "lucide-react";
import { type FormEvent, useEffect, useMemo, useRef, useState, useSyncExternalStore } from "react";
import { duration, type Zone, zoneOf } from "../chart/time.ts";
import { titleOf } from "../shell/directory.ts";
import { EmptyState, IconButton } from "../shell/widgets.tsx";
import { Clashes } from "./Clashes.tsx";
import { CustomFields } from "./CustomFields.tsx";
import { craneList, nameOf } from "./describe.ts";
import { draftFor, hasTyping, typedInto } from "./draft.ts";
import type { Editor, Selection } from "./editor.ts";
import { callsDuring, moved, movedAcross, opsOf, type PlanBoard, type Proposal } from "./moves.ts";
import { explain } from "./outcomes.ts";

interface Props {
  readonly board: PlanBoard;
  readonly selection: Selection;
  readonly editor: Editor;
}

/** Books a call, or amends one. What is typed shows on the chart before it is saved. */
export function CallForm({ board, selection, editor }: Props) {
  const { drafts, setPreview } = editor;
  const view = useView(board);
  const stored = view.state.calls.get(selection.id);
  const kept = useSyncExternalStore(drafts.subscribe, () => drafts.find(board.id, selection.id));
  const isKeptInUse = kept && (stored || kept.isBooking || hasTyping(kept));
  const draft = isKeptInUse ? kept : stored && draftFor(board.id, view, stored);
  const form = useRef<HTMLFormElement>(null);

  const plan = (draft?.seen ?? view).state;
  const { berths, cranes } = plan;
  const isUnsent =
    draft && !draft.isSaving && draft.call.berth !== "" && (draft.isBooking || hasTyping(draft));
  const [wanted, base] = isUnsent ? [draft.call, draft.isBooking ? undefined : draft.base] : [];
  const unsent = useMemo(
    (): Proposal | undefined =>
      wanted && {
        to: board,
        call: wanted,
        quay: { berths, cranes },
        was: base && { board, call: base },
      },
    [board, wanted, base, berths, cranes],
  );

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

  if (draft === undefined) {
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

  const { call, isBooking, isSaving, clashes, remarks } = draft;
  const change = (set: Amendment, nextRemarks = remarks) =>
    drafts.put({ ...typedInto(draft, set), remarks: nextRemarks });

  const changeBerth = (berth: string) => {
    const isHome = !isBooking && berth === draft.base.berth;
    const { cranes } = isHome ? draft.base : moved(board, call, board, berth, 0).call;
    const remark = `At ${berth} it gets ${craneList(cranes) || "no cranes"}.`;
    change({ berth, cranes }, cranes.join() === call.cranes.join() ? [] : [remark]);
  };

  function discard() {
    drafts.discard((each) => each === draft);
    if (stored) toChart();
    else close();
  }

  const save = (event: FormEvent) => {
    event.preventDefault();
    if (unsent && clashes.length === 0) void drafts.save(draft, board, () => editor.submit(unsent));
    toChart();
  };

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
  const title = isBooking ? "Book a call" : nameOf(stored ?? call);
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
      <div className="clashes" aria-live="polite">
        <Clashes draft={draft} zone={zone} onChange={(next) => drafts.put(next)} />
      </div>
      {/* Without a field that takes the focus, the keyboard could not scroll the form. */}
      <div className="scrolls" tabIndex={editable ? undefined : 0}>
        <fieldset className="body" disabled={!editable || isSaving}>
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
            <select value={call.berth} onChange={(e) => changeBerth(e.target.value)}>
              {call.berth === "" && <option value="">Choose a berth</option>}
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
                      onChange={() => change({ cranes: toggled() }, [])}
                    />
                    {crane}
                  </label>
                );
              })}
            </div>
          </fieldset>
          {remarks.length > 0 && (
            <p className="notice warn" role="status">
              {remarks.join(" ")}
            </p>
          )}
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
          {stored && other && !isBooking && (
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
        <button
          type="submit"
          className="button primary"
          disabled={!editable || !op || backwards || clashes.length > 0}
        >
          {isSaving ? "Saving…" : isBooking ? "Book" : "Save"}
        </button>
        {hasTyping(draft) && (
          <button type="button" className="button" disabled={isSaving} onClick={discard}>
            Discard
          </button>
        )}
        {stored && !isBooking && (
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
