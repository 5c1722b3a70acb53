# A deletion is a mark in the board's own log

**Decision:** labels and the deleted mark are state of the board's group, changed by ordered commands that take no `seq`. Erasure is the old deletion, now called a purge. The directory only gets a note, so that placement lists can leave the board out.

## The problem

`DELETE` erased every replica at once, so one wrong glob in a script could only be mended from a backup. A deletion that can be undone has to keep an older promise too: once it is answered, no edit is confirmed, and a move between two boards still happens on both or on neither.

## The options

| Option | Result |
| --- | --- |
| Keep the mark in the directory, and let gateways refuse | Not built. A gateway with an old copy of the directory would confirm edits after the answer, and every label would be a write to the one group that all servers follow. |
| Keep it only in the board's log | Rejected. The placement list, which pickers and tools read, would need a survey of all boards to leave deleted ones out. |
| The log decides, and the directory has a note | Chosen. No edit or read depends on the note. |

The time until a purge is running time, counted on a majority of the replicas, and it ends in an ordered change of the marks. So a clock that jumps erases nothing, and an undeletion that races with it either wins or is refused.

## What went wrong on the way

- **A move that touched a deleted board was first answered "not found" without a record.** The checker `TrueDeletions` found runs in which another board already held its part. The answer is now 404 [only if nothing was held](a-moves-real-reason.md).
- **A read with `atLeast` on a deleted board could wait for a move in doubt,** and answered `in_doubt`. The swarm found it. Such a read now takes only the barrier.
- **A repeated `PUT` trusted the directory's note** if the board did not answer at once, and said "deleted" after an undeletion (seed 1137 of `FeedSwarmTest`). It now asks the board.

Until an upgrade is finalized, a plain `DELETE` is 409. Erasing silently would break the new promise, and older replicas could not apply the mark.
