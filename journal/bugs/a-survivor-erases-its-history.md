# A survivor that needed a snapshot erased its history

## How it showed

After `accept-loss`, a survivor that lagged took the other survivor's snapshot. If it had no checkpoint, or its board began with a jump, it erased all its history, although no peer might have it.

Found by reading the archive's code, after its earlier fixes.

## Cause

The edits that two eras share were taken to end at the board's first jump or at the replica's checkpoint, whichever came first. Nothing shared meant an erasure.

## Fix

They end at the first jump that the replica had not made (`SeqJumps.ordinalOfNextGap`). Those after its checkpoint are still asked of the peers first, and taken back if none has them.

## Cost

Those edits are on the disk twice until a merge.

## Test

`HistoryTest.aSurvivorWithoutACheckpointKeepsTheEditsBeforeTheLossForLackOfOthers`.
