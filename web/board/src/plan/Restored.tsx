import type { Edit } from "@tessera/client";
import { useClient, useConnection, useUnanswered } from "@tessera/client/react";
import { X } from "lucide-react";
import { useEffect, useState } from "react";
import { count, IconButton } from "../shell/widgets.tsx";
import { recover } from "./inherited.ts";

const MAX_LISTED = 5;

interface Props {
  readonly edits: readonly Edit[];
  readonly unstored: number;
  /** Whether an open board is out of reach. */
  readonly isStalled: boolean;
}

/** Reports what became of the edits that an earlier page left, whichever boards are open now. */
export function Restored({ edits, unstored, isStalled }: Props) {
  const client = useClient();
  const [saved, setSaved] = useState(0);
  const [troubles, setTroubles] = useState<readonly string[]>([]);
  const [dismissed, setDismissed] = useState(0);
  useEffect(() => {
    for (const edit of edits) {
      void recover(client, edit).then((trouble) => {
        if (trouble) setTroubles((earlier) => [...earlier, trouble.report]);
        else setSaved((earlier) => earlier + 1);
      });
    }
  }, [client, edits]);

  const badNews = troubles.length + unstored;
  const news = badNews + (saved + troubles.length === edits.length ? saved : 0);
  // Good news must not seem to speak of a later edit, or stay up through an outage.
  const hasLaterEdit = useUnanswered().some((edit) => !edits.includes(edit));
  const isOffline = useConnection().servers.length === 0;
  const isGood = badNews === 0 && news !== dismissed;
  if (isGood && (hasLaterEdit || isOffline || isStalled)) setDismissed(news);
  if (news === dismissed) return null;
  return (
    <div
      className={`notice banner ${badNews ? "bad" : "good"}`}
      role={badNews ? "alert" : "status"}
    >
      <div>
        {edits.length > 0 &&
          `Saved ${count(saved, "edit")}${saved < edits.length ? ` of the ${edits.length}` : ""} that you had left pending.`}
        {unstored > 0 && (
          <p>
            Your last {count(unstored, "edit")} may be lost: the page closed before the browser had
            finished storing. Check the plan.
          </p>
        )}
        {troubles.slice(0, MAX_LISTED).map((trouble, index) => (
          <p key={index}>{trouble}</p>
        ))}
        {troubles.length > MAX_LISTED && <p>And {troubles.length - MAX_LISTED} more.</p>}
      </div>
      <IconButton icon={X} label="Dismiss" onClick={() => setDismissed(news)} />
    </div>
  );
}
