# A request's timeout starts only when the gateway reads it (open)

## How it showed

On a machine that is short of processor time, answers came up to 0.6 s after their timeouts, which breaks the torture's ANSWER_TIME. No answer was wrong.

## Cause

A request may wait in its socket while the gateway's threads wait for the processor, and that time is not counted
([measurements](admission.md#not-solved-late-answers-from-a-starved-server)).

## Fix

None yet, and none was tried. `StallDetector` already knows the earliest time at which a request can have arrived, and the deadline could start there. A server
that gets no processor time at all will still answer late.

## Test

`StuckServiceTest.theTimeThatARequestWaitsForTheGatewaysThreadCountsTowardsItsTimeout` is expected to fail.

## Cost

None.
