/** Hooks for the parts of a history that a board's live copy does not hold. */

import { type Applied, type Client, lastEdits } from "@tessera/client";
import type { PlanOp } from "@tessera/client/berth-plan";
import { useClient, useView } from "@tessera/client/react";
import { useCallback, useMemo, useState } from "react";
import { callsNamedBy, type PlanBoard } from "../plan/moves.ts";
import { useLoaded } from "./loaded.ts";

const PAGE_EDITS = 200;

type Edits = readonly Applied<PlanOp>[];

/** Pages backwards from the live edits, as far as the servers keep any. */
export function useEarlierPage(board: PlanBoard) {
  /** The last `seq` of each page that the user has turned to. */
  const [ends, setEnds] = useState<readonly number[]>([]);
  const end = ends.at(-1);
  const { value, error } = useLoaded(
    useCallback(
      async () => (end === undefined ? [] : (await lastEdits(board, PAGE_EDITS, end)).reverse()),
      [board, end],
    ),
  );
  return {
    page: end === undefined ? undefined : pageOf(value, error),
    turnToBefore: (seq: number) => setEnds([...ends, seq - 1]),
    turnBack: () => setEnds(ends.slice(0, -1)),
  };
}

function pageOf(edits: Edits | undefined, error: string | undefined) {
  const status = edits ? "complete" : error ? "unreadable" : "loading";
  return { edits: edits ?? [], status } as const;
}

async function allOf(client: Client, board: string, item: string): Promise<Edits> {
  const edits: Applied<PlanOp>[] = [];
  let after: number | undefined;
  do {
    const page = await client.findEdits<PlanOp>(board, { item, after });
    edits.push(...page.events);
    after = page.next;
  } while (after !== undefined);
  return edits;
}

/** All the edits of one call that are kept, newest first. */
export function useEditsOfCall(board: PlanBoard, call: string | undefined) {
  const client = useClient();
  const { recent } = useView(board);
  const { value, error } = useLoaded(
    useCallback(
      async () => (call === undefined ? [] : allOf(client, board.id, call)),
      [client, board, call],
    ),
  );
  // The live copy holds only the latest edits, so those of this call are gathered as they pass.
  const seen = useMemo(() => new Map(value?.map((edit) => [edit.seq, edit])), [value]);
  if (call === undefined) return undefined;
  for (const edit of recent) if (callsNamedBy(edit.ops).includes(call)) seen.set(edit.seq, edit);
  return pageOf(value && [...seen.values()].sort((a, b) => b.seq - a.seq), error);
}
