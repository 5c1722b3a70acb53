import type { Labels } from "@tessera/client";
import { useClient } from "@tessera/client/react";
import { X } from "lucide-react";
import { type FormEvent, useEffect, useState } from "react";
import { titleOf } from "../shell/directory.ts";
import { jsonOf } from "../shell/http.ts";
import { type Session, whyNotWritable } from "../shell/session.ts";
import { Dialog, IconButton, UNDER_WAY } from "../shell/widgets.tsx";
import { useAction } from "./action.ts";

const DELETION =
  "Everybody loses this board at once. It can be brought back for as long as its history is kept.";

interface Props {
  readonly board: string;
  readonly session: Session;
  onClose(): void;
}

/** Shows and changes a board's labels, and deletes it. */
export function BoardSettings({ board, session, onClose }: Props) {
  const client = useClient();
  const [labels, setLabels] = useState<Labels | "unreadable">();
  const [name, setName] = useState("");
  const [value, setValue] = useState("");
  const [isDeleting, setDeleting] = useState(false);
  const { isBusy, problem, run } = useAction();
  const mayLabel = session.mayWrite(board) && typeof labels === "object" && !isBusy;

  useEffect(() => {
    jsonOf<{ labels?: Labels }>(client.fetch(`/v1/boards/${board}`)).then(
      (read) => setLabels(read.labels ?? {}),
      () => setLabels("unreadable"),
    );
  }, [client, board]);

  function add(event: FormEvent) {
    event.preventDefault();
    void run(async () => {
      setLabels(await client.label(board, { [name.trim()]: value.trim() }));
      setName("");
      setValue("");
    });
  }

  const remove = (label: string) =>
    run(async () => setLabels(await client.label(board, { [label]: null })));

  return (
    <Dialog label="Labels and deletion" onClose={onClose}>
      <header>
        <h2>Labels of {titleOf(board)}</h2>
        <IconButton icon={X} label="Close" onClick={onClose} />
      </header>
      <form className="quay" onSubmit={add}>
        <fieldset className="body">
          <ul className="labels" aria-label="Labels">
            {labels === "unreadable" && <li>The labels can’t be read now.</li>}
            {Object.entries(typeof labels === "object" ? labels : {}).map(([label, text]) => (
              <li key={label} className="pill">
                {label}: {text}
                <IconButton
                  icon={X}
                  label={`Remove ${label}`}
                  disabled={!mayLabel}
                  onClick={() => remove(label)}
                />
              </li>
            ))}
          </ul>
          <div className="labels">
            <label className="field">
              Label
              <input value={name} placeholder="port" onChange={(e) => setName(e.target.value)} />
            </label>
            <label className="field">
              Value
              <input value={value} placeholder="rtm" onChange={(e) => setValue(e.target.value)} />
            </label>
            <button
              type="submit"
              className="button"
              disabled={!mayLabel || !name.trim()}
              title={whyNotWritable(session, board)}
            >
              Set the label
            </button>
          </div>
        </fieldset>
        <footer>
          <p role="status" className={problem || isDeleting ? "warn" : undefined}>
            {problem ?? (isBusy ? UNDER_WAY : isDeleting && DELETION)}
          </p>
          {isDeleting && (
            <button
              type="button"
              className="button primary"
              disabled={isBusy}
              onClick={() => run(() => client.delete(board).then(onClose))}
            >
              Delete {titleOf(board)}
            </button>
          )}
          {session.mayManage(board) && (
            <button
              type="button"
              className="button"
              disabled={isBusy}
              onClick={() => setDeleting(!isDeleting)}
            >
              {isDeleting ? "Keep the board" : "Delete the board…"}
            </button>
          )}
        </footer>
      </form>
    </Dialog>
  );
}
