import type { Edit, Outcome } from "@tessera/client";
import { X } from "lucide-react";
import { useEffect, useState } from "react";
import { count, IconButton } from "../shell/widgets.tsx";
import { describeUnsaved } from "./describe.ts";

const MAX_LISTED = 5;

/** Reports what became of the edits that an earlier page left, whichever boards are open now. */
export function Restored({ edits }: { edits: readonly Edit[] }) {
  const [outcomes, setOutcomes] = useState<readonly Outcome[]>([]);
  useEffect(() => void Promise.all(edits.map((edit) => edit.outcome)).then(setOutcomes), [edits]);
  if (outcomes.length === 0) return null;
  const troubles = edits.flatMap((edit) => troubleWith(edit) ?? []);
  const saved = count(edits.length - troubles.length, "edit");
  return (
    <div
      className={`notice banner ${troubles.length > 0 ? "bad" : "good"}`}
      role={troubles.length > 0 ? "alert" : "status"}
    >
      <div>
        {troubles.length === 0
          ? `Saved ${saved} that you had left pending.`
          : `Saved ${saved} of the ${edits.length} that you had left pending.`}
        {troubles.slice(0, MAX_LISTED).map((trouble) => (
          <p key={trouble}>{trouble}</p>
        ))}
      </div>
      <IconButton icon={X} label="Dismiss" onClick={() => setOutcomes([])} />
    </div>
  );
}

function troubleWith(edit: Edit): string | undefined {
  const { state } = edit;
  if (state.status === "confirmed" || state.status === "pending") return undefined;
  return `${describeUnsaved(edit, (id) => `call ${id}`)}: ${state.message}.`;
}
