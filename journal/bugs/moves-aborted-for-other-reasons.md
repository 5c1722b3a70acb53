# Moves were aborted by a quota, a deletion or a drain

## How it showed

All 12 moves into a board over its quota were `aborted`, if that board's name sorted last. A move that had been 404 was `aborted` once its board was back, and so were 3 of 150 that followed an undeletion. Among servers 160 ms apart, drains aborted moves and put boards in doubt.

Found by independent tests of moves, of quotas and of the clients' record.

## Cause

The decider turned every answer other than a vote into an abort, and recorded it. It read its own deletion from its replica, without a barrier. A voter's patience did not depend on the distance.

## Fix

See [the decision](../decisions/a-moves-real-reason.md). The decider takes a barrier before it believes that it is deleted. Whether a missing board may come back is now a field of the answer (`Comeback`), where thirteen callers compared messages. Its encoding is still the end of the message, which earlier releases read.

## Test

`QuotaTest.aMoveIntoAFullBoardIsRefusedAsOverloaded` and `soIsOneOfThreeBoards`, `MoveAfterUndeletionTest`, and `ComebackTest`. `DrainTest.noMoveIsAbortedByADrainAmongDistantServers` passes without its fix too. With round trips of 200 ms and twice the moves it fails without it on two of three seeds, but that version did not end within four minutes on a loaded machine with the fix, and was not kept. The evidence for that one is a run on five real servers 160 ms apart, in which six drains aborted none of 3,890 moves, and put no replica in doubt. Three earlier runs had 33 to 66 doubts each. On a saturated machine the same run still aborted moves.
