import type { Matches } from "@tessera/client";
import type { Call } from "@tessera/client/berth-plan";
import { useClient } from "@tessera/client/react";
import { useEffect, useState } from "react";
import { useReading } from "../plan/boards.ts";
import type { Editor } from "../plan/editor.ts";

const MIN_CHARS = 3;
/** The servers are asked once the typing pauses. */
const TYPING_MS = 250;

interface Elsewhere {
  readonly found?: Matches<Call>;
  readonly isLoading: boolean;
  readonly hasFailed: boolean;
}

/** Searches all boards for a vessel's name, or for `FIELD:VALUE`. */
export function useSearchElsewhere(query: string): Elsewhere {
  const client = useClient();
  const text = query.trim();
  const isLongEnough = [...text].length >= MIN_CHARS;
  const [last, setLast] = useState<{ text: string; found?: Matches<Call> }>();
  useEffect(() => {
    if (!isLongEnough) return;
    let isWanted = true;
    const timer = setTimeout(() => {
      const search = /^[^:]+:/.test(text) ? { field: text.replace(/: */, ":") } : { vessel: text };
      client.search<Call>(search).then(
        (found) => isWanted && setLast({ text, found }),
        () => isWanted && setLast({ text }),
      );
    }, TYPING_MS);
    return () => {
      isWanted = false;
      clearTimeout(timer);
    };
  }, [client, text, isLongEnough]);
  if (last?.text !== text) return { isLoading: isLongEnough, hasFailed: false };
  return { ...(last.found && { found: last.found }), isLoading: false, hasFailed: !last.found };
}

/** Returns a function that selects a call as soon as its board has been opened. */
export function useSeeking(editor: Editor): (board: string, call: string) => void {
  const [sought, setSought] = useState<{ board: string; call: string }>();
  const board = editor.boards.find(({ id }) => id === sought?.board);
  const isRead = useReading(editor.boards, () => (board?.current().seq ?? -1) >= 0);
  useEffect(() => {
    if (!sought || !board || !isRead) return;
    setSought(undefined);
    const call = board.current().state.calls.get(sought.call);
    if (call === undefined) return;
    editor.selectFound(board, call.id);
    editor.reveal(board.id, call);
  });
  return (board, call) => setSought({ board, call });
}
