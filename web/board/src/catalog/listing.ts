import type { Client, ListedBoard } from "@tessera/client";
import { useClient } from "@tessera/client/react";
import { useCallback } from "react";
import { usePolled } from "../shell/hooks.ts";

const PAUSE_MS = 10_000;
const PAGE = 10_000;
const NONE: ReadonlyMap<string, ListedBoard> = new Map();

/** Only the boards that have something to show beside their names are kept. */
async function markedBoards(client: Client): Promise<ReadonlyMap<string, ListedBoard>> {
  const marked = new Map<string, ListedBoard>();
  let after: string | undefined;
  do {
    const page = await client.boards({ deleted: true, limit: PAGE, after });
    for (const it of page.boards) {
      if (it.deleted || Object.keys(it.labels).length > 0) marked.set(it.board, it);
    }
    after = page.next;
  } while (after !== undefined);
  return marked;
}

/** The boards that have labels or are deleted. It is empty while that is not known. */
export function useMarkedBoards(): ReadonlyMap<string, ListedBoard> {
  const client = useClient();
  return (
    usePolled(
      useCallback(() => markedBoards(client), [client]),
      PAUSE_MS,
    ).value ?? NONE
  );
}

export function labelsOf(board: ListedBoard | undefined): string[] {
  return Object.entries(board?.labels ?? {}).map(([name, value]) => `${name}: ${value}`);
}
