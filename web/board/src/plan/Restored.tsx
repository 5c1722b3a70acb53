import type { Edit, Outcome } from "@tessera/client";
import type { PlanOp } from "@tessera/client/berth-plan";
import { X } from "lucide-react";
import { useEffect, useState } from "react";
import { zoneOf } from "../chart/time.ts";
import { titleOf } from "../shell/directory.ts";
import { count, IconButton } from "../shell/widgets.tsx";
import { describeEdit } from "./describe.ts";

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

function troubleWith({ parts: [part], state }: Edit): string | undefined {
  if (part === undefined || state.status === "confirmed" || state.status === "pending")
    return undefined;
  const { verb, what } = describeEdit(
    part.ops as PlanOp[],
    [],
    (id) => `call ${id}`,
    zoneOf(undefined),
  );
  const verdict = state.status === "unknown" ? "may or may not be saved" : "was not saved";
  return `You ${verb} ${what} on ${titleOf(part.board)}, which ${verdict}: ${state.message}.`;
}
