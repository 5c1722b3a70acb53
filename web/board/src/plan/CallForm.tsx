import { type Amendment, changesBetween } from "@tessera/client/berth-plan";
import { useView } from "@tessera/client/react";
import { ArrowRightLeft, History, SearchX, Trash2, X } from "lucide-react";
import { type FormEvent, useEffect, useMemo, useRef, useSyncExternalStore } from "react";
import { duration, zoneOf } from "../chart/time.ts";
import { LastChange } from "../past/LastChange.tsx";
import { titleOf } from "../shell/directory.ts";
import { EmptyState, IconButton } from "../shell/widgets.tsx";
import { Clashes } from "./Clashes.tsx";
import { CustomFields } from "./CustomFields.tsx";
import { Doubts } from "./Doubts.tsx";
import { craneList, nameOf } from "./describe.ts";
import { type Draft, draftFor, hasBadTime, hasTyping, problemWith, typedInto } from "./draft.ts";
import type { Selection } from "./drafts.ts";
import type { Editor } from "./editor.ts";
import { Gone } from "./Gone.tsx";
import { callsDuring, moved, movedAcross, opsOf, type PlanBoard, type Proposal } from "./moves.ts";
import { useNextSave } from "./next-save.ts";
import { explain } from "./outcomes.ts";
import { TimeField } from "./TimeField.tsx";

interface Props {
  readonly board: PlanBoard;
  readonly selection: Selection;
  readonly editor: Editor;
  /** Shows the history of this call alone. */
  onHistory(call: { id: string; name: string }): void;
}

/** Whether the call has left for a board that is open, which will show it in a moment. */
function isUnderWay({ removal }: Draft, { boards }: Editor): boolean {
  return removal !== "unseen" && boards.some(({ id }) => removal?.with?.includes(id));
}

/** Books a call, or amends one. What is typed shows on the chart before it is saved. */
export function CallForm({ board, selection, editor, onHistory }: Props) {
  const { drafts, setPreview } = editor;
  const view = useView(board);
  const stored = view.state.calls.get(selection.id);
  const kept = useSyncExternalStore(drafts.subscribe, () => drafts.find(board.id, selection.id));
  const isKeptInUse = kept && (!kept.isGone || hasTyping(kept) || isUnderWay(kept, editor));
  const draft = isKeptInUse ? kept : stored && draftFor(board.id, view, stored);
  const form = useRef<HTMLFormElement>(null);

  const saveNext = useNextSave(draft, form);

  const plan = (draft?.seen ?? view).state;
  const { berths, cranes } = plan;
  const isUnsent =
    draft &&
    !draft.sent &&
    !draft.isGone &&
    !hasBadTime(draft) &&
    draft.call.berth !== "" &&
    (draft.isBooking || Object.keys(changesBetween(draft.base, draft.call)).length > 0);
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

  const { call, isBooking, isGone, clashes, doubts, remarks } = draft;
  const isSaving = draft.sent !== undefined;
  const change = (set: Amendment, nextRemarks = remarks) =>
    drafts.put({
      ...typedInto(draft, set),
      remarks: nextRemarks,
      // Choosing by hand answers the questions about that list.
      doubts: doubts.filter(({ list }) => !(list === "berths" ? set.berth : set.cranes)),
    });

  const changeBerth = (berth: string) => {
    const isHome = !isBooking && berth === draft.base.berth;
    const wanted = {
      ...call,
      cranes: [
        ...call.cranes,
        ...doubts.flatMap(({ list, name }) => (list === "cranes" ? name : [])),
      ],
    };
    const { cranes } = isHome ? draft.base : moved(board, wanted, board, berth, 0).call;
    const remark = `At ${berth} it gets ${craneList(cranes) || "no cranes"}.`;
    change({ berth, cranes }, cranes.join() === call.cranes.join() ? [] : [remark]);
  };

  const discard = () => {
    drafts.discard(draft);
    if (stored) form.current?.focus();
    else close();
  };

  const editable = editor.canEdit(board);
  const op = unsent && opsOf(unsent)[0]?.op;
  const problem = problemWith(draft);
  const canSave = editable && op && !problem && clashes.length + doubts.length === 0;

  const save = (event: FormEvent) => {
    event.preventDefault();
    if (saveNext) return saveNext();
    if (!canSave) return;
    void drafts.save(draft, () => editor.submit(unsent));
    // On the chart, a Backspace that was meant for the text would cancel the call. Only a crane's
    // box takes no such key. The fields keep the focus, and the button is about to be disabled.
    const focused = document.activeElement;
    if (focused?.matches("[name=cranes]")) toChart();
    else if (!focused?.matches("input, textarea, select")) form.current?.focus();
  };

  const conflict = op && !problem ? board.check(op) : undefined;
  const warning = conflict && explain(conflict, plan, call);
  const holders = new Map(
    callsDuring(plan, call, call.id).flatMap((other) =>
      other.cranes.map((crane) => [crane, other]),
    ),
  );
  const zone = zoneOf(plan);
  const canType = editor.canType(board);
  const hasStay = call.start < call.end && !hasBadTime(draft);
  const other = editor.otherThan(board);
  const title = isBooking ? "Book a call" : nameOf(stored ?? call);
  return (
    <form
      ref={form}
      className="panel"
      aria-label="Call"
      tabIndex={-1}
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
            {stored && <LastChange board={board} call={stored} />}
          </small>
        </div>
        {stored && (
          <IconButton
            icon={History}
            label="Edits of this call"
            onClick={() => onHistory({ id: stored.id, name: nameOf(stored) })}
          />
        )}
        <IconButton icon={X} label="Close" onClick={close} />
      </header>
      <div className="clashes" aria-live="polite">
        {isGone && <Gone draft={draft} editor={editor} />}
        <Doubts draft={draft} onChange={(next) => drafts.put(next)} />
        <Clashes draft={draft} zone={zone} onChange={(next) => drafts.put(next)} />
        {problem && <p className="notice warn">{problem}</p>}
      </div>
      {/* Without a field that takes the focus, the keyboard could not scroll the form. */}
      <div className="scrolls" tabIndex={canType ? undefined : 0}>
        <fieldset className="body" disabled={!canType}>
          <label className="field">
            Vessel
            <input
              name="vessel"
              value={call.vessel}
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
            draft={draft}
            edge="start"
            onChange={(next) => drafts.put(next)}
          />
          <TimeField
            label="Departure"
            hint={hasStay ? `${duration(call.end - call.start)} alongside` : ""}
            zone={zone}
            draft={draft}
            edge="end"
            onChange={(next) => drafts.put(next)}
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
                    title={`${crane} is ${holder ? `taken by ${nameOf(holder)}` : "free"}`}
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
              value={call.note}
              onChange={(e) => change({ note: e.target.value })}
            />
          </label>
          <CustomFields plan={plan} draft={draft} onChange={(next) => drafts.put(next)} />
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
              disabled={!editable || isSaving || !editor.canEdit(other)}
              onClick={() => editor.submit(movedAcross(board, stored, other))}
            >
              <ArrowRightLeft size={14} /> Move to {titleOf(other.id)}
            </button>
          )}
        </fieldset>
      </div>
      <footer>
        <button type="submit" className="button primary" disabled={!canSave && !saveNext}>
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
