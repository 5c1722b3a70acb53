import type { Client, ListedBoard } from "@tessera/client";
import { useClient } from "@tessera/client/react";
import { useCallback } from "react";
import { usePolled } from "../shell/hooks.ts";
import { HttpError, jsonOf } from "../shell/http.ts";

const PAUSE_MS = 10_000;
const PAGE = 10_000;
const NONE: ReadonlyMap<string, ListedBoard> = new Map();

async function* allBoards(client: Client, limit: number): AsyncGenerator<ListedBoard> {
  let after: string | undefined;
  do {
    const page = await client.boards({ deleted: true, limit, after });
    yield* page.boards;
    after = page.next;
  } while (after !== undefined);
}

/** Rejects if the user may not read a board of that name, and so could not use one either. */
export async function exists(client: Client, board: string): Promise<boolean> {
  try {
    await jsonOf(client.fetch(`/v1/boards/${board}?atLeast=0`));
    return true;
  } catch (error) {
    if (error instanceof HttpError && error.status === 404) return false;
    throw error;
  }
}

export async function firstPlan(client: Client): Promise<string | undefined> {
  for await (const it of allBoards(client, PAGE / 20)) {
    if (it.app === "berth-plan" && !it.deleted) return it.board;
  }
  return undefined;
}

/** Only the boards that have something to show beside their names are kept. */
async function markedBoards(client: Client): Promise<ReadonlyMap<string, ListedBoard>> {
  const marked = new Map<string, ListedBoard>();
  for await (const it of allBoards(client, PAGE)) {
    if (it.deleted || Object.keys(it.labels).length > 0) marked.set(it.board, it);
  }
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
