import { useClient } from "@tessera/client/react";
import { useCallback, useEffect } from "react";
import { reopenFailedBoards } from "../plan/boards.ts";
import { usePolled } from "../shell/hooks.ts";
import { useAction } from "./action.ts";

const PAUSE_MS = 3000;

/** Offers to bring a deleted board back, and opens it again once anybody has. */
export function BringBack({ board, mayManage }: { board: string; mayManage: boolean }) {
  const client = useClient();
  const { isBusy, problem, run } = useAction();
  const ask = useCallback(async () => {
    const response = await client.fetch(`/v1/boards/${encodeURIComponent(board)}`);
    return { isBack: response.ok, isDeleted: (await response.json()).deleted === true };
  }, [client, board]);
  const { value } = usePolled(ask, PAUSE_MS);
  useEffect(() => {
    if (value?.isBack) reopenFailedBoards();
  }, [value]);

  if (!value?.isDeleted) return null;
  if (!mayManage) return <p>It is deleted. Somebody who manages it can bring it back.</p>;
  return (
    <>
      <button
        type="button"
        className="button primary"
        disabled={isBusy}
        onClick={() => run(() => client.undelete(board).then(reopenFailedBoards))}
      >
        Bring it back
      </button>
      {problem && <p role="alert">{problem}</p>}
    </>
  );
}
