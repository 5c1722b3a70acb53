# A young move was `expired` after a loss

## How it showed

Three of 100,000 random seeds gave an `expired` that the checker could not justify. Seed 290279550 still did at `7e778559`. The other two, 290211534 and 290257686, no longer failed there, so they were not traced.

## Cause

We suspected the clocks and the tombstones, and neither took part. A decider that has had a loss asks the voters whether they have applied a move, before it rejects it. The simulated client had reused a name that it had since settled on the voter. That voter no longer knew whether it had applied the part, and gave the same answer as if it had. The decider then said that a loss had taken a part of the move, although no board had ever applied any.

## Fix

The voter's answer now differs, and the decider says `settled`. An earlier release reads both answers as before, so this needs no format.

## Test

`LostOutcomesTest.aYoungMoveThatAVoterKnowsToBeSettledIsNotCalledExpiredAfterALoss`.
