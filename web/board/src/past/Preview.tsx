import { useMemo, useState } from "react";
import type { Viewport } from "../chart/geometry.ts";
import { type Zone, zoneOf } from "../chart/time.ts";
import { nameOf } from "../plan/describe.ts";
import { count } from "../shell/widgets.tsx";
import type { Change } from "./changes.ts";
import { type Difference, differencesOf, isQuayChanged } from "./differences.ts";
import { messageOf, useLoaded } from "./loaded.ts";
import { Sheet } from "./Sheet.tsx";
import { StillChart, showing } from "./StillChart.tsx";

const MAX_LISTED = 200;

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
  readonly view: Viewport;
  onClose(): void;
}

/** Shows on the chart what a change would do, and makes it only at its user's word. */
export function Preview(props: Props) {
  const [proposed, setProposed] = useState(props.proposed);
  const { value: change, error } = useLoaded(proposed.prepare);
  const again = () => setProposed({ ...proposed, prepare: () => props.proposed.prepare() });
  return (
    <Sheet title={proposed.title} onClose={props.onClose}>
      {change ? (
        <Prepared {...props} change={change} onAgain={again} />
      ) : error ? (
        <p className="notice bad" role="alert">
          This can’t be done: {error}.
        </p>
      ) : (
        <p role="status">Comparing the plans…</p>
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
  const [failure, setFailure] = useState<{ reason: string; text: string }>();
  const needsForce = failure?.reason === "not_possible";
  const isQuay = isQuayChanged(before, after);

  async function send() {
    setSending(true);
    const outcome = await change
      .send(needsForce)
      .catch((error) => ({ status: "failed", reason: "", message: messageOf(error) }) as const);
    setSending(false);
    if (outcome.status === "confirmed") {
      onClose();
      proposed.onDone?.();
    } else {
      const verdict = outcome.status === "unknown" ? "It may or may not be saved" : "Not saved";
      setFailure({ reason: outcome.reason, text: `${verdict}: ${outcome.message}.` });
    }
  }

  const trouble = failure?.text ?? change.obstacle;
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
          {isQuay && <li>The berths, the cranes or the time zone change.</li>}
          {differences.slice(0, MAX_LISTED).map((it) => (
            <li key={it.id}>
              <button type="button" onClick={() => setView(showing(view, it.is ?? it.was))}>
                <Described difference={it} zone={zoneOf(after)} />
              </button>
            </li>
          ))}
          {differences.length > MAX_LISTED && <li>and {differences.length - MAX_LISTED} more</li>}
        </ol>
      </div>
      {change.warning && <p className="notice warn">{change.warning}</p>}
      {trouble && (
        <p className="notice bad" role="alert">
          {trouble}
        </p>
      )}
      <footer>
        <output>{count(differences.length, "call")} would change.</output>
        {failure && !needsForce ? (
          <button type="button" className="button" onClick={onAgain}>
            Compare again
          </button>
        ) : (
          <button
            type="button"
            className={needsForce ? "button danger" : "button primary"}
            disabled={isSending || !!change.obstacle || (differences.length === 0 && !isQuay)}
            onClick={send}
          >
            {isSending ? "Saving…" : needsForce ? `${proposed.action} anyway` : proposed.action}
          </button>
        )}
      </footer>
    </>
  );
}

function Described({ difference: { was, is }, zone }: { difference: Difference; zone: Zone }) {
  const [from, to] = [was, is].map(
    (call) => call && `${call.berth} · ${zone.day(call.start)} ${zone.hours(call.start, call.end)}`,
  );
  const verb = !was ? "Book" : !is ? "Cancel" : from === to ? "Amend" : "Move";
  return (
    <>
      {verb} <b>{nameOf(is ?? was ?? {})}</b>
      <small>{verb === "Move" ? `from ${from} to ${to}` : (to ?? from)}</small>
    </>
  );
}
