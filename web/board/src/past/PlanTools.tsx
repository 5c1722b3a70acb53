import { useClient } from "@tessera/client/react";
import { type FormEvent, useCallback, useState } from "react";
import { zoneOf } from "../chart/time.ts";
import type { PlanBoard } from "../plan/moves.ts";
import { titleOf } from "../shell/directory.ts";
import { go } from "../shell/route.ts";
import { type Session, whyNotWritable } from "../shell/session.ts";
import { applying, copying, importing, sourceOf } from "./changes.ts";
import { messageOf, useLoaded } from "./loaded.ts";
import type { Visit } from "./PastPlan.tsx";
import type { Proposed } from "./Preview.tsx";
import { Sheet } from "./Sheet.tsx";

interface Props {
  readonly board: PlanBoard;
  readonly session: Session;
  onVisit(visit: Visit): void;
  onPropose(proposed: Proposed): void;
  onClose(): void;
}

function fieldOf(event: FormEvent<HTMLFormElement>): string {
  event.preventDefault();
  return event.currentTarget.querySelector("input")?.value ?? "";
}

/** What can be done with a plan as a whole: see its past, exchange it, and try things on a copy. */
export function PlanTools({ board, session, onVisit, onPropose, onClose }: Props) {
  const client = useClient();
  const { id } = board;
  const title = titleOf(id);
  const zone = zoneOf(board.current().state);
  const { value: source } = useLoaded(useCallback(() => sourceOf(client, id), [client, id]));
  const [failure, setFailure] = useState<string>();

  async function download() {
    // Without the mark at its beginning, Excel would not read the file as UTF-8.
    const file = new Blob(["\uFEFF", await client.readCsv(id)], { type: "text/csv" });
    const href = URL.createObjectURL(file);
    Object.assign(document.createElement("a"), { href, download: `${id}.csv` }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  }

  function visit(field: string) {
    const isThisMinute = field === zone.toField(Date.now() / 1000);
    const asOf = Math.max(0, zone.fromField(field) * 1000);
    onVisit({ board: id, moment: isThisMinute ? { seq: board.current().seq } : { asOf } });
  }

  const upload = (file: File | undefined) =>
    file &&
    onPropose({
      title: `Import ${file.name} into ${title}`,
      action: "Import",
      prepare: () => importing(client, id, file),
    });

  const copy = (name: string) =>
    onPropose({
      title: `Copy ${title} to ${titleOf(name)}`,
      action: "Copy",
      prepare: () => copying(client, id, name),
      onDone: () => go({ page: "plan", boards: [name] }),
    });

  return (
    <Sheet title={`${title} as a whole`} onClose={onClose}>
      <form className="tool" onSubmit={(event) => visit(fieldOf(event))}>
        <label className="field">
          See it as it was at, in {zone.name} time
          <input type="datetime-local" required defaultValue={zone.toField(Date.now() / 1000)} />
        </label>
        <button type="submit" className="button">
          Show
        </button>
      </form>
      <div className="tool">
        <label className="field">
          Import a CSV file, in place of the calls
          <input
            type="file"
            accept=".csv,.tsv,.txt,text/csv"
            disabled={!session.mayWrite(id)}
            title={whyNotWritable(session, id)}
            onChange={({ target }) => upload(target.files?.[0])}
          />
        </label>
      </div>
      <div className="tool">
        <p>Save the calls as a CSV file, which a spreadsheet can open.</p>
        <button
          type="button"
          className="button"
          onClick={() => download().catch((error) => setFailure(messageOf(error)))}
        >
          Export
        </button>
      </div>
      <form className="tool" onSubmit={(event) => copy(fieldOf(event))}>
        <label className="field">
          Try things out on a copy named
          <input required pattern="[A-Za-z0-9][A-Za-z0-9._\-]{0,63}" defaultValue={`${id}-trial`} />
        </label>
        <button
          type="submit"
          className="button"
          disabled={!session.mayCreate}
          title={session.mayCreate ? undefined : "Your sign-in has no right to make a board"}
        >
          Copy…
        </button>
      </form>
      {source && (
        <div className="tool">
          <p>
            This is a copy of {titleOf(source.board)}, as of its edit {source.seq}.
          </p>
          <button
            type="button"
            className="button"
            disabled={!session.mayWrite(source.board)}
            title={whyNotWritable(session, source.board)}
            onClick={() =>
              onPropose({
                title: `Apply the changes of ${title} to ${titleOf(source.board)}`,
                action: "Apply",
                prepare: () => applying(client, id, source),
                onDone: () => go({ page: "plan", boards: [source.board] }),
              })
            }
          >
            Apply…
          </button>
        </div>
      )}
      {failure && (
        <p className="notice bad" role="alert">
          The plan can’t be exported: {failure}.
        </p>
      )}
    </Sheet>
  );
}
