# A user's app lost its past states at its first move

## How it showed

A ledger that accepts money only as part of a move answered 410 for every past state after its first move.

Found by an independent test of users' apps.

## Cause

The replay of the past applied every edit with `apply`. The replay of a backup asked for a hold where there had been one, so the same logic existed twice, and differed.

## Fix

Both call `GuardedState.applyAgain`, which is told whether the edit was held.

## Test

`UsersAppsTest.pastStatesAreReplayedWithOtherClassesThanTheLiveBoardsAndWithItsMovesAsMoves`.
