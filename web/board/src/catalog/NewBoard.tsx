import { useClient } from "@tessera/client/react";
import { X } from "lucide-react";
import { type FormEvent, useState } from "react";
import { Dialog, IconButton } from "../shell/widgets.tsx";
import { useAction } from "./action.ts";
import { exists } from "./listing.ts";

const ID = /^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$/;

/** Makes an empty berth plan. */
export function NewBoard({ onMade, onClose }: { onMade(board: string): void; onClose(): void }) {
  const client = useClient();
  const [name, setName] = useState("");
  const { isBusy, problem, run } = useAction();
  const id = name.trim().toLowerCase().replace(/\s+/g, "-");

  function make(event: FormEvent) {
    event.preventDefault();
    void run(async () => {
      // The answer to a PUT cannot tell, since it may be that of a second attempt.
      if (await exists(client, id)) throw new Error("there is already a board of that name");
      await client.createBoard(id, { app: "berth-plan", init: { berths: [], cranes: [] } });
      onClose();
      onMade(id);
    });
  }

  return (
    <Dialog label="New board" onClose={onClose}>
      <form className="quay" onSubmit={make}>
        <fieldset className="body">
          <label className="field">
            Name of the new board
            <input value={name} spellCheck={false} onChange={(e) => setName(e.target.value)} />
          </label>
        </fieldset>
        <footer>
          <p role="status" className={problem && "warn"}>
            {problem ??
              (ID.test(id)
                ? `Its id will be ${id}, for good.`
                : "Use up to 64 plain letters, digits, spaces, dots and dashes.")}
          </p>
          <IconButton icon={X} label="Close" onClick={onClose} />
          <button type="submit" className="button primary" disabled={isBusy || !ID.test(id)}>
            Make the board
          </button>
        </footer>
      </form>
    </Dialog>
  );
}
