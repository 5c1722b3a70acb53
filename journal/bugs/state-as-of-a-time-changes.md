# The state as of a past moment changed afterwards

## How it showed

An independent check of clients' records sent an edit to a server that had just been cut off. Ten seconds later `asOf` gave the state without it. After the heal the same request gave the state with it. A time up to 2 s ahead could give two states too.

## Cause

An edit is dated by the replica that sends it, and may be ordered any time later.

## Fix

A read first moves the board's time past its moment (`TimeFence`). [The decision](../decisions/fencing-a-moment.md) has the options.

## Test

`PastStatesTest.anEditThatIsOrderedLateDoesNotChangeAStateThatWasShown` and `aTimeThatIsSlightlyAheadIsAnsweredOnceItHasPassed`.
