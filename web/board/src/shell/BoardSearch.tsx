import { Anchor } from "lucide-react";
import { useMemo, useState } from "react";
import { labelsOf, useMarkedBoards } from "../catalog/listing.ts";
import { titleOf, useBoardIds } from "./directory.ts";
import { Picker } from "./Picker.tsx";
import { search } from "./search.ts";
import { count } from "./widgets.tsx";

const MAX_LABELS_SHOWN = 2;

interface Props {
  readonly prompt: string;
  readonly except?: string | undefined;
  onPick(board: string): void;
  onClose(): void;
}

export function BoardSearch({ prompt, except, onPick, onClose }: Props) {
  const { value: ids, problem } = useBoardIds();
  const [query, setQuery] = useState("");
  const marked = useMarkedBoards();
  const found = useMemo(() => {
    const text = query.trim().toLowerCase().replace(/: */, ": ");
    const listed = [...marked.values()];
    const labelled = listed.filter(
      (it) => text && labelsOf(it).some((label) => label.toLowerCase().includes(text)),
    );
    // Deleted boards are shown only to somebody who looks for them.
    const deleted = listed.filter((it) => text && it.deleted).map((it) => it.board);
    const all = [
      ...search(ids ?? [], query),
      ...labelled.map((it) => it.board),
      ...(text === "deleted" ? deleted : search(deleted, query)),
    ];
    return [...new Set(all)].filter((id) => id !== except);
  }, [ids, marked, query, except]);
  // The placement is newer than the listing, and has no deleted board.
  const isDeleted = (id: string) => marked.get(id)?.deleted && !ids?.includes(id);
  const total = useMemo(() => new Set([...(ids ?? []), ...found]).size, [ids, found]);
  return (
    <Picker
      {...{ prompt, query, found, onPick, onClose }}
      label="Find a board"
      isLoading={!ids && !problem}
      nothing={
        problem
          ? `The boards can’t be listed now: ${problem}`
          : ids && "No board that you may read is called that."
      }
      footer={
        ids
          ? `${found.length.toLocaleString("en")} of ${count(total, "board")}${problem ? ", when they were last listed" : ""}`
          : problem
            ? "Trying again…"
            : "Loading…"
      }
      onQuery={setQuery}
      render={(id) => (
        <>
          <Anchor size={15} />
          <b>{titleOf(id)}</b>
          {isDeleted(id) && <span className="pill warn">Deleted</span>}
          {labelsOf(marked.get(id))
            .slice(0, MAX_LABELS_SHOWN)
            .map((label) => (
              <span key={label} className="pill label">
                {label}
              </span>
            ))}
          <code>{id}</code>
        </>
      )}
    />
  );
}
