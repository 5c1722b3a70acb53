# A list of half moves was called complete when that could not be known

## How it showed

An empty `unchecked` promises that the list is complete. It was empty for a restored board that had a half move, for a board that had lost its name, and for a board whose partner in moves of disk format 10 had had a loss.

The first was a known issue. A developer found the others by reading `HalfMoveAudit`.

## Cause

The audit took a tally without partners to mean that there had been no moves. But a restore begins with an empty tally, and old moves are in none. A board that had lost its name was skipped in silence.

## Fix

A restored board and a board that has lost its name each give that as a reason. A board with uncounted moves is compared with every board that may have had a loss.

## Cost

Every restored board gives the reason for good, even if the old cluster never had a loss.

## Test

`HalfMoveListTest.onlyARestoredBoardSaysThatItsListMayBeIncomplete` and `aBoardWithUncountedMovesNamesABoardThatMayHaveLostThem`, and `DirectoryLossTest.aNameThatIsTakenAgainLeavesBothBoardsWholeAndApart`.

## What is left

The halves from before a backup are still not listed, since a backup holds no tallies (`aRestoredBoardStillListsItsHalfMoves`, expected to fail).
A board counts as restored only if its directory entry has `restoredBytes`, which an earlier release's restore may not have recorded.
