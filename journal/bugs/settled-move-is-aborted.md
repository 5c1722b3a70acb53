# Moves were `aborted` that no retry could help

## How it showed

Independent tests left both cases as leads, and scenarios in the simulator confirmed them.

- A late copy of a settled move was `aborted` if a voter knew that it was settled and its decider did not. After a loss of the decider, that said "applied nowhere" of a move whose part the voter had applied.
- A move was `aborted` at every try if a voter had lost its name to another board, and was thus read-only.

## Cause

Any objection of a voter that was not its app's became `aborted`.

## Fix

From format 12 on, a voter says that the edit is settled, and the decider records `settled` as its outcome. A decider that has had a loss no longer takes such a voter's word that nothing was committed.
A read-only board is reported before any board is asked, like a missing one.

## Test

`TrueAnswersTest.aMoveThatOnlyAVoterKnowsToBeSettledIsNotAborted`, `LostOutcomesTest.aLateCopyOfASettledMoveIsNotRejectedByADeciderThatHasLostIt` and `DirectoryLossTest.aNameThatIsTakenAgainLeavesBothBoardsWholeAndApart`.
The simulator's check that only a fault aborts an edit has lost its one exception.

## Cost

The first such copy is `unknown`, because another voter may hold its part for a moment. A resend is `invalid`.

## What is left

[One run on real servers](../runs/independent-tests-of-8b800b59.md#leads) had nine aborts without a fault. The first case fits them, but that run was not repeated.
