# Slow disks put a voter in doubt, which aborted moves

## How it showed

With syncs of 320 ms or more, a clean stop of one server at times aborted a move. It was a known issue for syncs of 600 ms, with the wrong cause: that members count as out of touch.

Found by `ShutdownAmidMovesTest`, after a change of format had shifted its random draws.

## Cause

While a member is away, a voter is told only after the ratification. A hold then lasts for four rounds, and each can take two syncs if it just misses a batch. That is over the 2 s after which a voter is in doubt and refuses new moves, although nothing was stuck. The resolver's ticks stretched with long turns, but not with slow syncs.

The first guess was the new seal at a stop, during which a server hears nothing. But the same move was aborted before that was added.

## Fix

A tick lasts at least as long as the shortest of the log's last three syncs, up to the former limit of 800 ms. A single stall does not count.

## Test

`ShutdownAmidMovesTest.noMoveIsAbortedBesideVerySlowDisks` was expected to fail, and now passes on its own seed and on seeds 1 to 8. `norIfTheirFrontLogsAreAsSlow` runs it with front logs. `InDoubtTest.anAbandonedHoldEndsWithinFifteenSecondsOnVerySlowDisks` bounds the cost.

## Cost

On such a disk, an abandoned hold is aborted up to four times later.

## What is left

A voter goes only by its own disk, so it still falls into doubt if only its decider's disks are slow (`ShutdownAmidMovesTest.norIfOnlyTheDecidersDisksAreSlow`). The fix first removed the whole row from the known issues, which a review found to be wrong. No independent tester has tried this fix.
