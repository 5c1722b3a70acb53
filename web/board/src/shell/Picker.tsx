import { CornerDownLeft, Search } from "lucide-react";
import { type KeyboardEvent, type ReactNode, useEffect, useState } from "react";
import { Dialog } from "./widgets.tsx";

const MAX_SHOWN = 9;

interface Props<T> {
  readonly label: string;
  readonly prompt: string;
  readonly query: string;
  /** The matches, best first. */
  readonly found: readonly T[];
  /** Is shown if there are no matches. */
  readonly nothing: string | undefined;
  readonly footer: string;
  /** There are no matches yet, so Enter waits for them. */
  readonly isLoading?: boolean;
  render(item: T): ReactNode;
  onQuery(query: string): void;
  onPick(item: T): void;
  onClose(): void;
}

/** A dialog in which one item is chosen by typing. */
export function Picker<T>(props: Props<T>) {
  const [wanted, setActive] = useState(0);
  const shown = props.found.slice(0, MAX_SHOWN);
  const active = Math.max(0, Math.min(wanted, shown.length - 1));

  function pick(item: T | undefined) {
    if (item === undefined) return;
    props.onClose();
    props.onPick(item);
  }

  const [isEntered, setEntered] = useState(false);
  useEffect(() => {
    if (!isEntered || props.isLoading) return;
    setEntered(false);
    pick(shown[active]);
  });

  function onKeyDown(event: KeyboardEvent) {
    if (event.key === "ArrowDown") setActive(active + 1);
    else if (event.key === "ArrowUp") setActive(active - 1);
    else if (event.key === "Enter" && props.isLoading) setEntered(true);
    else if (event.key === "Enter") pick(shown[active]);
    else return;
    event.preventDefault();
  }

  return (
    <Dialog label={props.label} onClose={props.onClose}>
      <label className="search-field">
        <Search size={18} />
        <input
          role="combobox"
          aria-label={props.prompt}
          aria-expanded={shown.length > 0}
          aria-controls="found"
          aria-activedescendant={shown.length > 0 ? `found-${active}` : undefined}
          placeholder={props.prompt}
          spellCheck={false}
          value={props.query}
          onKeyDown={onKeyDown}
          onChange={(event) => {
            props.onQuery(event.target.value);
            setActive(0);
            setEntered(false);
          }}
        />
        <kbd>Esc</kbd>
      </label>
      <div
        id="found"
        className="found"
        role="listbox"
        aria-label="Matches"
        hidden={shown.length === 0}
      >
        {shown.map((item, index) => (
          <button
            key={index}
            id={`found-${index}`}
            type="button"
            role="option"
            tabIndex={-1}
            aria-selected={index === active}
            onPointerMove={() => setActive(index)}
            onClick={() => pick(item)}
          >
            {props.render(item)}
            <CornerDownLeft size={14} className="enter" />
          </button>
        ))}
      </div>
      {shown.length === 0 && props.nothing && <p className="nothing">{props.nothing}</p>}
      <footer>{props.footer}</footer>
    </Dialog>
  );
}
