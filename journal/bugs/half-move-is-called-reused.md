# A half-applied move was called `reused`

## How it showed

It was a known issue. A loss took a move from its decider, and the client used its name for another edit. A resend of the move was then `reused`, which says that it is not applied.

## Cause

After a loss a decider asks the voters before it rejects a move, but did not before it called one reused.

## Fix

It asks in both cases, and answers `expired` if a voter has its part.

## Test

`LostOutcomesTest.aHalfAppliedMoveIsNotCalledReused`.

## Cost

For ten minutes after a loss, that answer takes a round trip to the voters.
