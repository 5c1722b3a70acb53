import { expect, test } from "vitest";
import type { Applied } from "../src/core/api.ts";
import { lastEdits } from "../src/core/history.ts";
import { TesseraError } from "../src/core/wire.ts";

const ERA = 2 ** 40;

/** Serves these edits as a server does. `gaps` maps each `seq` that was jumped from to the next. */
function boardWith(seqs: number[], gaps: Map<number, number>) {
  async function history(after: number, limit = 100): Promise<Applied<unknown>[]> {
    const next = gaps.get(after);
    if (next !== undefined) return history(next, limit);
    const [from] = [...gaps].find(([from, to]) => from < after && after < to) ?? [];
    if (from !== undefined)
      throw new TesseraError({ reason: "gone", message: `seq jumped from ${from} after a loss` });
    const later = seqs.filter((seq) => seq > after).slice(0, limit);
    return later
      .filter((seq, index) => seq === after + 1 + index)
      .map((seq) => ({ seq }) as Applied<unknown>);
  }
  return { history };
}

const renumbered = new Map([
  [3, ERA],
  [ERA + 2, ERA + 3],
]);

test.each([
  ["just after a survivor's edits", [1, 2, 3, ERA + 1, ERA + 2], renumbered, ERA + 3],
  ["with later edits", [1, 2, 3, ERA + 1, ERA + 2, ERA + 4, ERA + 5], renumbered, ERA + 5],
  ["of a board that starts above 0", [ERA + 1, ERA + 2], new Map([[0, ERA]]), ERA + 2],
  ["of such a board without any", [], new Map([[0, ERA]]), ERA],
])("any number of last edits is fetched %s", async (_, seqs, gaps, through) => {
  for (let count = 1; count <= 8; count++) {
    const edits = await lastEdits(boardWith(seqs, gaps), count, through);
    expect(edits.map(({ seq }) => seq)).toEqual(seqs.slice(-count));
  }
});
