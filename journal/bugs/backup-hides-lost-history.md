# A backup called a history whole although the cluster had lost a part

## How it showed

A tester deleted the history's files on all servers. `status` listed the loss, but the next backup said `withoutHistory: 0`.

## Cause

A 410 did not tell lost edits from those that had expired or given way.

## Fix

Its message now does, and the backup counts such a board. So does a restore of that file.

## Test

`RestoredHistoryTest.editsThatHadExpiredOrWereLostAreNotPassedOverInSilence`.

## Cost, and what is left

A cluster that was restored without its history knows of no loss.
