/** The smallest application that binds a text field to a board. `text-field.spec.ts` runs it. */

import { type Board, connect } from "@tessera/client";
import { type Json, json, type PatchOp } from "@tessera/client/json";
import { useView } from "@tessera/client/react";
import { createRoot } from "react-dom/client";

function Notes({ board }: { board: Board<Json, PatchOp> }) {
  const { state, pending } = useView(board);
  return (
    <textarea
      aria-label="Notes"
      aria-busy={pending.length > 0}
      value={(state as { notes: string }).notes}
      onChange={(e) => board.edit({ op: "replace", path: "/notes", value: e.target.value })}
    />
  );
}

const { id = "", token = "" } = document.body.dataset;
const client = await connect({ servers: [location.origin], token });
const board = client.open(id, json);
await board.ready();
createRoot(document.body.appendChild(document.createElement("div"))).render(
  <Notes board={board} />,
);
