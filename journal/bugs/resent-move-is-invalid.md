# The resend of a confirmed move was invalid

## How it showed

An independent test of moves resent a confirmed move with `1000.0` for `1000`, and again after one of its boards was deleted. It got 400 and 404.

## Cause

The parts were validated before the decider was asked for an outcome.

## Fix

From format 12 on, a server asks the decider before it calls a move malformed or its board missing (`MultiBoardStep.LookUp`). The decider answers behind a read barrier.
Sending the edit on regardless would have needed no new format, but would have made holds for an attempt that must have no effect.

## Test

`TrueAnswersTest.aResentMoveGetsItsOutcomeAlthoughItCouldNotBeMadeNow`.

## Cost

An invalid move takes a barrier, and is `refused` while its decider is out of reach. A deleted decider has [its own fix](outcome-is-deleted-with-its-decider.md).
