import type { Plan } from "@tessera/client/berth-plan";
import { Plus } from "lucide-react";
import { useState } from "react";
import { IconButton } from "../shell/widgets.tsx";

const MAX_FIELDS = 16;

type Fields = Readonly<Record<string, string>>;

/**
 * The operator's own fields of a call. The names that the board's other calls use are offered too,
 * so that everyone spells them alike. A field that is left empty is not stored.
 */
export function CustomFields(props: {
  plan: Plan;
  fields: Fields;
  readOnly: boolean;
  onChange(fields: Fields): void;
}) {
  const values = new Map(Object.entries(props.fields));
  // The list only grows while the form is open, so that a field does not vanish as it is emptied.
  const [listed, setListed] = useState(() => mostUsed(props.plan));
  const unlisted = [...values.keys()].filter((name) => !listed.includes(name));
  if (unlisted.length > 0) setListed([...listed, ...unlisted]);
  const [newName, setNewName] = useState("");
  const [added, setAdded] = useState<string>();
  const isFull = values.size >= MAX_FIELDS;

  function set(name: string, value: string) {
    if (value === "") values.delete(name);
    else values.set(name, value);
    props.onChange(Object.fromEntries(values));
  }

  function add() {
    const name = newName.trim();
    if (name === "") return;
    if (!listed.includes(name)) setListed([...listed, name]);
    setAdded(name);
    setNewName("");
  }

  return (
    <>
      {listed.map((name) => (
        <label key={name} className="field">
          {name}
          <input
            value={values.get(name) ?? ""}
            readOnly={props.readOnly}
            autoComplete="off"
            // biome-ignore lint/a11y/noAutofocus: the user has just asked for this field.
            autoFocus={name === added}
            disabled={isFull && !values.has(name)}
            onChange={(e) => set(name, e.target.value)}
          />
        </label>
      ))}
      {!isFull && (
        <div className="entry">
          <input
            aria-label="Name of a new field"
            placeholder="Add a field, such as IMO"
            value={newName}
            maxLength={64}
            readOnly={props.readOnly}
            onChange={(e) => setNewName(e.target.value)}
            onKeyDown={(event) => {
              if (event.key !== "Enter") return;
              event.preventDefault();
              add();
            }}
          />
          <IconButton icon={Plus} label="Add the field" disabled={!newName.trim()} onClick={add} />
        </div>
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
