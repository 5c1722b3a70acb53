import type { Zone } from "../chart/time.ts";
import { type Draft, type Edge, timeTypedInto } from "./draft.ts";

/** A call's arrival or departure. What is no time stays in the field, and blocks saving. */
export function TimeField(props: {
  label: string;
  hint: string;
  zone: Zone;
  draft: Draft;
  edge: Edge;
  onChange(draft: Draft): void;
}) {
  const { zone, draft, edge } = props;

  function change(text: string) {
    const time = zone.fromField(text, draft.call[edge]);
    // A year passes through 0002 as it is typed, and an hour that the clocks skip reads back as another.
    const isTime = /^2\d{3}-/.test(text) && zone.toField(time) === text;
    props.onChange(timeTypedInto(draft, edge, isTime ? time : text));
  }

  const year = zone.distantYear(draft.call[edge]);
  const isTypedFarOff = year !== undefined && year !== zone.distantYear(draft.base[edge]);
  return (
    <label className="field">
      <span>
        {props.label} <small>{props.hint}</small>
      </span>
      <input
        type="datetime-local"
        value={draft.badTimes[edge] ?? zone.toField(draft.call[edge])}
        onChange={(event) => change(event.target.value)}
      />
      {isTypedFarOff && <small className="notice warn">That is in {year}.</small>}
    </label>
  );
}
