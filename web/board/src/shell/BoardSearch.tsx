import { Anchor, CornerDownLeft, Search } from "lucide-react";
import { type KeyboardEvent, useMemo, useState } from "react";
import { titleOf, useBoardIds } from "./directory.ts";
import { search } from "./search.ts";
import { count, Dialog } from "./widgets.tsx";

const MAX_SHOWN = 9;

interface Props {
  readonly prompt: string;
  readonly except?: string | undefined;
  onPick(board: string): void;
  onClose(): void;
}

export function BoardSearch({ prompt, except, onPick, onClose }: Props) {
  const { value: ids, problem } = useBoardIds();
  const [query, setQuery] = useState("");
  const [active, setActive] = useState(0);
  const found = useMemo(
    () => search(ids ?? [], query).filter((id) => id !== except),
    [ids, query, except],
  );
  const shown = found.slice(0, MAX_SHOWN);

  function pick(board: string | undefined) {
    if (board === undefined) return;
    onClose();
    onPick(board);
  }

  function onKeyDown(event: KeyboardEvent) {
    if (event.key === "ArrowDown") setActive(Math.min(active + 1, shown.length - 1));
    else if (event.key === "ArrowUp") setActive(Math.max(active - 1, 0));
    else if (event.key === "Enter") pick(shown[active]);
    else return;
    event.preventDefault();
  }

  return (
    <Dialog label="Find a board" onClose={onClose}>
      <label className="search-field">
        <Search size={18} />
        <input
          role="combobox"
          aria-label={prompt}
          aria-expanded
          aria-controls="found"
          aria-activedescendant={`found-${active}`}
          placeholder={prompt}
          spellCheck={false}
          value={query}
          onKeyDown={onKeyDown}
          onChange={(event) => {
            setQuery(event.target.value);
            setActive(0);
          }}
        />
        <kbd>Esc</kbd>
      </label>
      <div id="found" className="found" role="listbox" aria-label="Boards">
        {shown.map((id, index) => (
          <button
            key={id}
            id={`found-${index}`}
            type="button"
            role="option"
            tabIndex={-1}
            aria-selected={index === active}
            onPointerMove={() => setActive(index)}
            onClick={() => pick(id)}
          >
            <Anchor size={15} />
            <b>{titleOf(id)}</b>
            <code>{id}</code>
            <CornerDownLeft size={14} className="enter" />
          </button>
        ))}
        {ids && shown.length === 0 && <p>No board that you may read is called that.</p>}
      </div>
      <footer>
        {ids
          ? `${found.length.toLocaleString("en")} of ${count(ids.length, "board")}`
          : (problem ?? "Loading…")}
      </footer>
    </Dialog>
  );
}
