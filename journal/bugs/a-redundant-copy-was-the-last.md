# A redundant copy could become the last one

**Decision:** a copy is released only on the evidence of an era with two servers, and is kept again if that era ends in a loss. **Commit:** kept: keep a redundant copy again when its board has another loss.

## The problem

A [kept copy](../decisions/kept-copies.md) was released for good once its board's history showed its last edits. That was true of the board at that moment only. Two stories, neither with an operator's mistake, left confirmed edits in a copy that nothing listed, and that expired after a week.

- A sole survivor invites a returned server, which sets its replica aside and starts empty. The survivor's history proves the copy redundant, and the survivor dies before it has refilled anyone. On real servers with an 8 MB board and a link of 3 Mbit/s, the replica was set aside long before the board had a second server.
- All servers of the new era are lost. The board goes on from a frozen replica that is behind the released copy, or is written off.

## Options

| option | verdict |
| --- | --- |
| Never release | Not built. After a true loss nearly every copy is redundant, and an operator would have to compare hundreds to find the few that matter. |
| Release once every lost server has returned | Not built. Most never do. |
| Follow the board in the mirror | Not built. A server that knows only its own boards is not told, and one that was down can miss the entry of an era's start. |
| Record the era that gave the proof, and poll the board's era | Chosen (`CoveredCopies`). One rule covers restarts, excerpts and write-offs. It costs at most 256 lookups every 10 s on a server with such copies, and nothing elsewhere. |

A copy that is kept again goes through the ordinary check. If the board's history no longer reaches back to it, it stays listed, which is the safe error.

Polling alone would list the first story's copy only after the operator had been told that no copy is left, and had written the board off. So the proof also waits for the era's second server.

## A wrong guess

We suspected that the last 64 edits are too little evidence. They are enough, because the comparison begins at a `seq` that the board's history must have. No `seq` means two edits, so the board then has everything up to it. If the two parted earlier, that `seq` lies in a jump, and the copy stays.
