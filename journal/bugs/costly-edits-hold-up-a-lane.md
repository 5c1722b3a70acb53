# One user's costly edits held up other users' boards

## How it showed

In an independent stress test, one writer kept 60 edits in flight, each with an array of 120,000 numbers. Small edits of other boards waited 14 to 17 s, and views changed without a fault.

## Cause

A replica parses an edit when it arrives, to validate it and to reserve memory. Only the later application was paced. A lane parsed dozens of such edits in one turn, and sent no heartbeats meanwhile.

## Fix

The first attempt ended a turn's admissions after 10 ms (`TurnAllowance`). The wait was still 21 s. Samples of the stacks showed why: most edits reached the replica from a peer, or after a peer's refusal, and neither way passes the admission queue. That limit stays, because the other boards' parts of a move are validated at admission.

Every way to a replica passes `LocalReplicaHandler`. Edits of over 4 KiB now start there through `ParsingPacer`, which rests for twice as long as a slice took, and lets subjects take turns. The longest wait was then 3.4 s on a busy machine, where 8 views still changed.

## Tests

`ParsingPacerTest` and `CostlyEditsTest`.

## Cost

Costly edits get a third of a lane for their parsing. One that has waited 4 s, or finds 8 MiB of such edits waiting, is refused as `overloaded`. Small edits pay one comparison.

One edit is still never cut, so a single edit that takes seconds to apply holds up its lane for that long. The `init`s of new boards are not paced.
