import type { Applied, Board } from "./api.ts";
import { TesseraError } from "./wire.ts";

type History<Op> = Pick<Board<unknown, Op>, "history">;

/** Fetches the last `count` edits up to `through`, or as many as the servers still keep. */
export async function lastEdits<Op>(
  board: History<Op>,
  count: number,
  through: number,
): Promise<Applied<Op>[]> {
  const edits = await editsBetween(board, Math.max(0, through - count), through);
  const start = (edits[0]?.seq ?? through + 1) - 1;
  const from = edits.length < count && start > 0 ? await seqBefore(board, start) : undefined;
  if (from === undefined || from >= through) return edits;
  return [...(await lastEdits(board, count - edits.length, from)), ...edits];
}

/**
 * Gives the `seq` up to which earlier edits are to be sought, if any are kept. A loss makes `seq`
 * jump, and may leave out a single number too.
 */
async function seqBefore<Op>(board: History<Op>, seq: number): Promise<number | undefined> {
  try {
    const [edit] = await board.history(seq - 1, 1);
    return edit?.seq === seq ? seq : seq - 1;
  } catch (error) {
    if (!(error instanceof TesseraError && error.reason === "gone")) throw error;
    const from = /^seq jumped from (\d+) /.exec(error.message)?.[1];
    return from === undefined ? undefined : Number(from);
  }
}

/** Fetches the edits in `(after, through]`, or the latest of them that follow without a gap. */
async function editsBetween<Op>(
  board: History<Op>,
  after: number,
  through: number,
): Promise<Applied<Op>[]> {
  let edits: Applied<Op>[] = [];
  while (after < through) {
    const page = await pageUnlessGone(board, after, through - after);
    if (page === undefined) {
      // What was fetched so far would be followed by a gap.
      edits = [];
      after = await startOfKept(board, after, through);
    } else {
      edits.push(...page.filter((edit) => edit.seq <= through));
      after = page.at(-1)?.seq ?? through;
    }
  }
  return edits;
}

/** Finds by bisection the lowest `seq` after which history is kept, or else gives `through`. */
async function startOfKept<Op>(board: History<Op>, gone: number, through: number): Promise<number> {
  let kept = through;
  while (kept - gone > 1) {
    const middle = Math.floor((gone + kept) / 2);
    if (await pageUnlessGone(board, middle, 1)) kept = middle;
    else gone = middle;
  }
  return kept;
}

async function pageUnlessGone<Op>(board: History<Op>, after: number, limit: number) {
  try {
    return await board.history(after, limit);
  } catch (error) {
    if (error instanceof TesseraError && error.reason === "gone") return undefined;
    throw error;
  }
}
