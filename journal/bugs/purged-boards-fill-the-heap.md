# Purged boards filled a small heap, and the server could not start again

## How it showed

Empty boards were made and purged, with at most 64 alive. A server with 128 MB ran out of memory before 52,000, and again at its next start.

Found by an independent test at the limits.

## Cause

The log of each purged replica is set aside for a week. Its indexes take about 2 KB of heap, which nothing counted.

## Fix

They count towards the boards' share, so new boards are refused while the existing ones can still grow. Dropping copies early on a small heap was rejected, since one may be the last of its board.

## Test

`SmallHeapTest.whatPurgedBoardsLeaveInMemoryStopsNewBoardsBeforeItStopsEdits`.

## Cost

A server that has purged very many boards makes no new ones until those copies have expired, or its heap is raised.
