# A server with a very small heap ran out of memory while it caught up

## How it showed

A server returned with 128 MB to eight boards that had grown to 12 MB each. It should have listed some as `short_of_memory`, and ended with `OutOfMemoryError` instead.

Found by an independent test of the history, on real servers.

## Cause

The first guess was that too many snapshots arrived at once. Bounding those changed nothing, because the server was fetching entries.

Its metrics showed 76 MB of states, which is the ceiling of three fifths, and 109 MB of live heap. The process itself takes about 32 MB, which no fraction of a small heap covers. The first checkpoint then needed two copies of 12 MB.

## Fix

The ceiling leaves 80 MiB for the process and for a checkpoint of the largest board (`ServerHeap.ceilingOfStates`). It never falls below 45% of the heap, because it must stay above the limit up to which edits are admitted.

## Test

`ServerHeapTest.boardsAtTheirCeilingLeaveRoomForTheProcessAndACheckpoint`.

## Cost

With a heap of under 200 MiB, replicas wait for memory sooner. Under about 160 MiB, a restore or a repair cannot fill half of the heap. Below 128 MB the floor leaves too little for a checkpoint of the largest boards.
