import type { Plan } from "@tessera/client/berth-plan";
import { Plus } from "lucide-react";
import { useRef, useState } from "react";
import { IconButton } from "../shell/widgets.tsx";
import { type Draft, typedInto, unfinishedFields } from "./draft.ts";

const MAX_FIELDS = 16;

/**
 * The operator's own fields of a call. The names that the board's other calls use are offered too,
 * so that everyone spells them alike. A field that is left empty is not stored.
 */
export function CustomFields(props: { plan: Plan; draft: Draft; onChange(draft: Draft): void }) {
  const { draft, onChange } = props;
  const { newField, blankFields } = draft;
  const values = new Map(Object.entries(draft.call.fields ?? {}));
  // The list only grows while the form is open, so that a field does not vanish as it is emptied.
  const [listed, setListed] = useState(() => mostUsed(props.plan));
  const unlisted = [...values.keys(), ...blankFields].filter((name) => !listed.includes(name));
  if (unlisted.length > 0) setListed([...listed, ...unlisted]);
  const [added, setAdded] = useState<string>();
  const unfinished = unfinishedFields(draft);
  const inputs = useRef(new Map<string, HTMLInputElement | null>());
  const isFull = values.size >= MAX_FIELDS;

  function set(name: string, value: string) {
    if (value === "") values.delete(name);
    else values.set(name, value);
    onChange(typedInto(draft, { fields: Object.fromEntries(values) }));
  }

  function add() {
    const name = newField.trim();
    if (name === "") return;
    setAdded(name);
    inputs.current.get(name)?.focus();
    const blank = values.has(name) || blankFields.includes(name) ? [] : [name];
    onChange({ ...draft, newField: "", blankFields: [...blankFields, ...blank] });
  }

  return (
    <>
      {listed.map((name) => (
        <label key={name} className="field">
          {name}
          <input
            value={values.get(name) ?? ""}
            ref={(input) => void inputs.current.set(name, input)}
            autoComplete="off"
            // biome-ignore lint/a11y/noAutofocus: the user has just asked for this field.
            autoFocus={name === added}
            disabled={isFull && !values.has(name)}
            onChange={(e) => set(name, e.target.value)}
          />
        </label>
      ))}
      {(!isFull || newField !== "") && (
        <div className="entry">
          <input
            aria-label="Name of a new field"
            placeholder="Add a field, such as IMO"
            value={newField}
            onChange={(e) => onChange({ ...draft, newField: e.target.value })}
            onKeyDown={(event) => {
              if (event.key !== "Enter") return;
              event.preventDefault();
              add();
            }}
          />
          <IconButton icon={Plus} label="Add the field" disabled={!newField.trim()} onClick={add} />
        </div>
      )}
      {unfinished.length > 0 && (
        <p className="notice warn">
          A field is saved only once it is added and has a value: {unfinished.join(", ")}.
        </p>
      )}
    </>
  );
}

function mostUsed(plan: Plan): string[] {
  const uses = new Map<string, number>();
  for (const { fields = {} } of plan.calls.values()) {
    for (const name of Object.keys(fields)) uses.set(name, (uses.get(name) ?? 0) + 1);
  }
  const ranked = [...uses].sort(([, a], [, b]) => b - a).map(([name]) => name);
  return ranked.slice(0, MAX_FIELDS).sort();
}
