import type { Call } from "@tessera/client/berth-plan";
import { useConnection } from "@tessera/client/react";
import { useMemo, useRef, useState } from "react";
import type { Viewport } from "../chart/geometry.ts";
import { type Zone, zoneOf } from "../chart/time.ts";
import { craneList, fieldList, nameOf } from "../plan/describe.ts";
import type { Notice } from "../plan/outcomes.ts";
import { type Session, whyNotWritable } from "../shell/session.ts";
import { count, UNDER_WAY } from "../shell/widgets.tsx";
import type { Change } from "./changes.ts";
import { type Difference, differencesOf, quayChangesOf } from "./differences.ts";
import { messageOf, useLoaded } from "./loaded.ts";
import { Sheet } from "./Sheet.tsx";
import { StillChart, showing } from "./StillChart.tsx";

/** The dialog covers the banner that says so. */
const SIGN_IN_ENDED = "Your sign-in has ended. Close this dialog to sign in again.";

/** A change that a user has asked for, and has yet to see. */
export interface Proposed {
  readonly title: string;
  /** The label of the button that makes it. */
  readonly action: string;
  prepare(): Promise<Change>;
  onDone?(): void;
}

interface Props {
  readonly proposed: Proposed;
  readonly session: Session;
  readonly view: Viewport;
  /** Returns to the dialog in which the change was asked for. */
  onBack(): void;
  /** Reports a change that has failed after this dialog was closed. */
  onUnseenFailure(notice: Notice): void;
  onClose(): void;
}

/** Shows on the chart what a change would do, and makes it only at its user's word. */
export function Preview(props: Props) {
  const [proposed, setProposed] = useState(props.proposed);
  const { value: change, error } = useLoaded(proposed.prepare);
  const { unauthorized } = useConnection();
  const again = () => setProposed({ ...proposed, prepare: () => props.proposed.prepare() });
  return (
    <Sheet title={proposed.title} onClose={props.onClose}>
      {change ? (
        <Prepared {...props} change={change} onAgain={again} />
      ) : error ? (
        <>
          <p className="notice bad" role="alert">
            {unauthorized ? SIGN_IN_ENDED : `This can’t be done: ${error}.`}
          </p>
          <footer>
            <output>Nothing has changed.</output>
            <Back onBack={props.onBack} />
          </footer>
        </>
      ) : (
        <p role="status">{unauthorized ? SIGN_IN_ENDED : "Comparing the plans…"}</p>
      )}
    </Sheet>
  );
}

function Prepared({
  proposed,
  change,
  onAgain,
  onClose,
  ...props
}: Props & { change: Change; onAgain(): void }) {
  const { before, after } = change;
  const differences = useMemo(() => differencesOf(before, after), [before, after]);
  const marked = useMemo(() => differences.map(({ id }) => id), [differences]);
  const [view, setView] = useState(() =>
    showing(props.view, differences[0]?.is ?? differences[0]?.was),
  );
  const [isSending, setSending] = useState(false);
  const [failure, setFailure] = useState<string>();
  const footer = useRef<HTMLElement>(null);
  const needsForce = change.warnings.length > 0;
  const { unauthorized } = useConnection();
  const barred = whyNotWritable(props.session, ...change.boards);
  const obstacle = unauthorized ? SIGN_IN_ENDED : barred && `${barred}.`;
  const quayChanges = quayChangesOf(before, after);

  async function send() {
    setSending(true);
    const outcome = await change
      .send()
      .catch((error) => ({ status: "failed", reason: "", message: messageOf(error) }) as const);
    setSending(false);
    const isOpen = footer.current !== null;
    if (outcome.status === "confirmed") {
      if (!isOpen) return;
      onClose();
      proposed.onDone?.();
    } else {
      const verdict = outcome.status === "unknown" ? "It may or may not be saved" : "Not saved";
      const detail = `${verdict}: ${outcome.message}.`;
      if (isOpen) setFailure(detail);
      else props.onUnseenFailure({ title: proposed.title, detail });
    }
  }

  return (
    <>
      <div className="beside">
        <StillChart
          plan={after}
          {...{ view, marked }}
          onView={setView}
          former={differences.flatMap(({ was }) => was ?? [])}
        />
        <ol aria-label="Changes" className="differences">
          {quayChanges.map((text) => (
            <li key={text}>{text}</li>
          ))}
          {differences.map((it) => (
            <li key={it.id}>
              <button type="button" onClick={() => setView(showing(view, it.is ?? it.was))}>
                <Described difference={it} zone={zoneOf(after)} />
              </button>
            </li>
          ))}
        </ol>
      </div>
      {change.notes.map((note) => (
        <p key={note} className="notice warn">
          {note}
        </p>
      ))}
      {needsForce && (
        <ul aria-label="Warnings" className="notice bad warnings">
          {change.warnings.map((warning) => (
            <li key={warning}>Half a move: {warning}.</li>
          ))}
        </ul>
      )}
      {obstacle && (
        <p className="notice bad" role="alert">
          {obstacle}
        </p>
      )}
      {failure && !unauthorized && (
        <p className="notice bad" role="alert">
          {failure}
        </p>
      )}
      <footer ref={footer}>
        <output>{isSending ? UNDER_WAY : summaryOf(differences)}</output>
        {!isSending && <Back onBack={props.onBack} />}
        {failure ? (
          <button type="button" className="button" onClick={onAgain}>
            Compare again
          </button>
        ) : (
          <button
            type="button"
            className={needsForce ? "button danger" : "button primary"}
            disabled={
              isSending || Boolean(obstacle) || differences.length + quayChanges.length === 0
            }
            onClick={send}
          >
            {isSending ? "Saving…" : needsForce ? `${proposed.action} anyway` : proposed.action}
          </button>
        )}
      </footer>
    </>
  );
}

function Back({ onBack }: Pick<Props, "onBack">) {
  return (
    <button type="button" className="button" onClick={onBack}>
      Back
    </button>
  );
}

/** A file with only some of the calls cancels all others, which must not pass unseen. */
function summaryOf(differences: readonly Difference[]): string {
  const cancelled = differences.filter(({ is }) => !is).length;
  const booked = differences.filter(({ was }) => !was).length;
  const changed = differences.length - cancelled - booked;
  const parts = Object.entries({ cancelled, booked, changed }).flatMap(([verb, calls]) =>
    calls > 0 ? `${count(calls, "call")} would be ${verb}.` : [],
  );
  return parts.join(" ") || "No call would change.";
}

function Described({ difference: { was, is }, zone }: { difference: Difference; zone: Zone }) {
  const [from, to] = [was, is].map((call) => call && placeOf(call, zone));
  const verb = !was ? "Book" : !is ? "Cancel" : from === to ? "Amend" : "Move";
  return (
    <>
      {verb} <b>{nameOf(is ?? was ?? {})}</b>
      {verb === "Move" && <small>from {from}</small>}
      <small>{verb === "Move" ? `to ${to}` : (to ?? from)}</small>
      {was && is && otherChanges(was, is).map((text) => <small key={text}>{text}</small>)}
    </>
  );
}

function placeOf({ berth, start, end }: Call, zone: Zone): string {
  const when = [zone.day(start), zone.distantYear(start), zone.hours(start, end)];
  return `${berth} · ${when.filter(Boolean).join(" ")}`;
}

/** What the chart does not show of a change. */
function otherChanges(was: Call, is: Call): string[] {
  const textsOf = ({ vessel, cranes, note, fields }: Call) => ({
    Vessel: vessel,
    Cranes: craneList(cranes),
    Note: note,
    Fields: fieldList(fields),
  });
  const before: Record<string, string> = textsOf(was);
  return Object.entries(textsOf(is))
    .filter(([name, text]) => text !== before[name])
    .map(([name, text]) => `${name}: ${before[name] || "none"} → ${text || "none"}`);
}
