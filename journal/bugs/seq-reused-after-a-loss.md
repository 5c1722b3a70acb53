Partly superseded by [No `seq` means two edits](../decisions/no-seq-means-two-edits.md): the jump has an offset, and is now part of the promises.

# After an accepted loss, a board gave the lost `seq`s to other edits

## How it showed

A watcher went on without a snapshot and kept the lost edits. A stale `ifVersion` overwrote a confirmed edit. A client searched the history from a `seq` that it had seen, missed its expired edit, and sent it again.

Found by the review of `c04ea8f6`, although the edit that was sent again was already a known limit.

## Cause

Only the directory's `seq` jumped in a new era. Every other board continued from the survivor's.

## Fix

The first view of an era carries a time (`View.beginsEra`), and at that view `seq` jumps to the era's number times 2^40. A restored board is already beyond that, and jumps to the time in microseconds, so that a later restore is still ahead of it.
If that clock is plainly wrong, it skips 2^32 for each era. Views in old logs have no time, so those logs replay as before. `salvage` replays views too.

A replica answers nothing between the decree and that view. Watchers from before the jump get a snapshot. The history stores its records without the gap (`SeqJumps`), so it stays readable, and is 410 inside the gap.
A backup that meets a jump copies the board again. Both client libraries end an expired edit as `unknown` if their search crosses a jump without finding it.

## Test

`AcceptedLossTest` in `core`, `SurvivorsTailTest.aVersionFromALostEditMatchesNoLaterEdit`, `SetAsideTest.aCopyWhoseLogHasAnAcceptedLossIsSalvagedWithTheSameVersions`, `EditQueueTest.anExpiredEditThatHistoryLacksStaysUnknownIfEditsWereLostSince`, and "an expired edit is unknown after a loss" in `client.test.ts`.
The random simulator no longer restarts its watchers after a loss, and checks that each jump passes every `seq` that the board has had.

## Cost

A field in views and in a board's snapshot. Clients must keep `seq` in 64 bits.

## What is left

The jump breaks P32, which says that `seq` grows by one with each edit. The [new versions](version-means-two-things.md) that come with it break P23, which says that a call's version is the `seq` of the edit that last wrote it.
`AcceptedLossTest.seqGrowsByOneAcrossALoss` and `SurvivorsTailTest.aCallThatOnlyTheSurvivorHadWrittenKeepsTheSeqOfThatEditAsItsVersion` show that, and are expected to fail.

No fix is possible that does not bring this bug back. A survivor sees the same whether or not the lost servers confirmed further edits, so the next number may be one that a client already knows as another edit's.
That client's `ifVersion`, `after` or `atLeast` is then, byte for byte, that of a client that means the new edit. The jump gives no wrong answer, and using the number again does.

## The attempt to break it

On real servers, a board lost two of its three disks twice in a row. Its history was read in small pages across the jumps, on every replica, and again after a restart of all of them. Watchers resumed before, inside and after the first gap.
The board was then backed up and restored. Nothing broke. Wrong clocks were not tried.

The entries that a survivor had logged but not delivered are applied before the jump, which left [a version that means two things](version-means-two-things.md).
