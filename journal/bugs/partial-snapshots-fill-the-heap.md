# Interrupted snapshots from many donors could fill the heap

## How it showed

In the simulator, a server with a heap of 1 MiB had fallen behind in 16 boards on 8 other servers, and its link kept breaking. Its states and the parts of snapshots that it kept took 1.3 MiB.

Found by a developer who checked a suspicion from [the review of resumed transfers](slow-transfers-never-end.md#the-attempt-to-break-it).

## Cause

The number of running transfers is limited, but an interrupted one keeps its chunks, and the next to run may be of another board.

## Fix

A server counts all such parts, as `tessera_group_partial_bytes`. A replica without a transfer gives its part up if together they do not fit below the boards' ceiling (`PartialSnapshot`). The last part is always kept, so some snapshot arrives in the end.

## Test

`SmallHeapTest.interruptedSnapshotsFromManyDonorsDoNotFillTheHeap`.

## Cost

A server that is short of memory may fetch the start of a snapshot again.
