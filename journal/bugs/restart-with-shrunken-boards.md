# Servers whose boards had shrunk ran out of memory at each restart

## How it showed

On three servers with 400 MB of heap, twelve `json` boards in turn were grown to 53 MB and emptied again. The servers then held 3 MB, or 56 MB if the first board was kept.
After a restart with the same heap, all three ended with `OutOfMemoryError` while they read their logs.

Found by a reviewer who tried to break [an earlier fix](boards-outgrow-the-heap.md#the-attempt-to-break-it).

## Cause

A board's checkpoint still held its large state, because only the bytes that are logged made the next one due, and a removal is short. A restart restored all of those checkpoints.
It replayed a removal only if a later record showed it to be safe. And since [replicas wait for memory](boards-outgrow-the-heap.md#fix), any small addition before the removal stopped the replay, once the boards took a fifth of the heap.

## Fix

A checkpoint is due at once when a board's state and outcomes take a fifth less than in its last checkpoint, and at least 64 KiB less (`Shrinkage`). If they have fallen as far from a later peak, which a replay would pass through, it is due 4 s after the last.

The fifth of the heap now limits what the replays add to their checkpoints, so a log that an earlier version wrote gets to its removals again.

## Test

`SmallHeapTest.boardsThatFilledTheHeapInTurnAndWereEmptiedFitAfterARestart` and `aRestartDoesNotPassThroughAPeakThatIsLongGone`, and `BoardMemoryTest.aReplayGetsPastASmallEditToTheOneThatShrinksALargeCheckpoint`.
The real servers now restart in 3 s, whether or not the removal is a board's last edit.

## Cost

A board that shrinks step by step writes up to four times its size in checkpoints. One that grows and shrinks by turns writes one every 4 s at most, besides those.
A data folder of an earlier version gains these checkpoints only once it has been started. If that version ran out of memory on it, the first start needs a larger heap.
