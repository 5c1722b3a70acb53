# A returning server caught up a few hundred boards a second, on idle cores

## How it showed

Found by a measurement of restarts near the top rate. Thousands of replicas stayed catching up for 20 s and more, while no lane was full. After a pause of 3 s, a server on a separate machine took 20 s to rejoin a thousand boards.

## Cause

Catch-ups ran two or four for each round trip, and low-priority steps two for each turn. [The decision](../decisions/a-server-returns.md) has the details.

## Fix

`CatchUpLimiter` keeps a window of bytes under way, `StepScheduler` gives low-priority steps a slice of time, and evictions trickle.

## Test

`ReturnTest`, `CatchUpLimiterTest.promptAnswersDoNotHoldCatchUpsToTheLeastLimit`, `StepSchedulerTest.lowPriorityStepsGetTheirSliceHoweverLongTheTurnsAre`, and `ManyIdleBoardsTest.aSilentServerLeavesOnlyAFewViewsInTheFirstSecondAfterItIsGivenUp`.
