# Setting replicas aside ran servers out of memory, or out of disk

## How it showed

Deleting one board of 14 MB ended all three of its servers with `OutOfMemoryError`, and again at every start. So did deleting many boards at once, and
the return of a server that had been replaced or removed. On a nearly full disk the same deletion spent the reserve, and no board could be read any more.

Found by the review of `c04ea8f6`.

## Cause

`SetAsideCopies.add` read a replica's checkpoint and all later records, about five times the board, into one array and logged it again.
It did so for every erased replica in one turn, whether or not the log had room. Carrying the copy forward, and `salvage`, held all of it in memory too.

## Fix

Nothing is copied. One small change makes the copy's ledger take over the replica's frames where they lie (`TAKEN_OVER`).
When the log wants those frames moved, the copy is divided into parts of about one batch, which again only name the frames (`REFERENCES`, `SetAsideParts`).
Each part is then moved by itself, so freeing a segment rewrites only what lies in it. That fits the reserve of a full disk.
A copy of format 7 is divided in the same way. `salvage` holds the checkpoint and one part at a time.

## Test

`SetAsideCopiesTest`: `settingManyReplicasAsideWritesNextToNothing`, `aLargeCopyGoesRoundAFullDiskInSmallSteps` (both formats) and `aCrashAtAnyMomentLeavesTheCopyWhole`.

## Cost

Two new kinds of frame in disk format 8. Until its frames are first moved, a copy keeps eight bytes of heap for each record, as the replica did.
A copy shares its frames with the log of the replica, so it no longer gets fresh sectors when it is made.

## The attempt to break it

A real server with 400 MB of heap and 40 documents of 2 MB returned after `server remove`. It set all of them aside, and the one that was salvaged had its last state.
A new random test sets several copies of one group aside among power losses, flipped bits and reclaiming, and lost nothing unnoticed. But [`salvage` exited 0 on a damaged copy](salvage-of-a-damaged-copy.md).
