import { CornerDownLeft, Search } from "lucide-react";
import {
  type KeyboardEvent,
  type ReactNode,
  type UIEvent,
  useEffect,
  useRef,
  useState,
} from "react";
import { Dialog } from "./widgets.tsx";

/** So many rows are drawn at first, and as many more whenever the last comes near. */
const ROWS_AT_A_TIME = 50;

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
  const [rows, setRows] = useState(ROWS_AT_A_TIME);
  const list = useRef<HTMLDivElement>(null);
  const shown = props.found.slice(0, rows);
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

  function moveTo(index: number) {
    setActive(index);
    list.current?.children[index]?.scrollIntoView({ block: "nearest" });
  }

  function onScroll({ currentTarget: { scrollTop, clientHeight, scrollHeight } }: UIEvent) {
    if (scrollTop + 2 * clientHeight > scrollHeight) setRows(shown.length + ROWS_AT_A_TIME);
  }

  function onKeyDown(event: KeyboardEvent) {
    if (event.key === "ArrowDown") moveTo(active + 1);
    else if (event.key === "ArrowUp") moveTo(active - 1);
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
            moveTo(0);
            setRows(ROWS_AT_A_TIME);
            setEntered(false);
          }}
        />
        <kbd>Esc</kbd>
      </label>
      <div
        ref={list}
        id="found"
        className="found"
        role="listbox"
        aria-label="Matches"
        hidden={shown.length === 0}
        onScroll={onScroll}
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
