import { Anchor } from "lucide-react";
import { useMemo, useState } from "react";
import { titleOf, useBoardIds } from "./directory.ts";
import { Picker } from "./Picker.tsx";
import { search } from "./search.ts";
import { count } from "./widgets.tsx";

interface Props {
  readonly prompt: string;
  readonly except?: string | undefined;
  onPick(board: string): void;
  onClose(): void;
}

export function BoardSearch({ prompt, except, onPick, onClose }: Props) {
  const { value: ids, problem } = useBoardIds();
  const [query, setQuery] = useState("");
  const found = useMemo(
    () => search(ids ?? [], query).filter((id) => id !== except),
    [ids, query, except],
  );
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
          ? `${found.length.toLocaleString("en")} of ${count(ids.length, "board")}${problem ? ", when they were last listed" : ""}`
          : problem
            ? "Trying again…"
            : "Loading…"
      }
      onQuery={setQuery}
      render={(id) => (
        <>
          <Anchor size={15} />
          <b>{titleOf(id)}</b>
          <code>{id}</code>
        </>
      )}
    />
  );
}
