# A watch stayed stalled for ever after an adoption

## How it showed

It was a known issue. A client had followed an era that `server adopt` then set aside. The board went on far below the `seq` that the client had seen, and a watch's `seq` never goes back.

## Cause

An era's range of numbers tells which directory has issued it. The adopting directory therefore cannot issue an era above the other side's, and a new era would also put a working board at risk.

## Fix

A replica that finds a watcher a whole range ahead of its board multicasts an entry that makes `seq` jump to the time in microseconds (`SeqRanges.firstPast`). Restored boards count in that way already, so later losses need no new rule. The watchers then get a snapshot.
The entry has no effect unless the board is still at the `seq` that its sender had delivered, because a survivor takes all numbers before a jump for certain.

## Test

`OpenRecoveryIssuesTest.aWatchOfAnEraThatIsSetAsideGoesOn`, and `FenceTest.aWatchOfAnEraThatIsSetAsideGetsALaterSnapshotAndTheEditsAfterIt`.

## Cost

Format 12 has a new entry. A reader can cause a jump by inventing a `seq`. So only a cluster that has recovered its directory or adopted servers does this, and only on a board with fewer than 64 jumps.

## What is left

A later survivor that has missed the jump goes on below it, until a watcher causes the next. A read with such an `atLeast` causes none.
