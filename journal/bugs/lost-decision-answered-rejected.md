# A decider that had lost its decision rejected a move that a voter had applied

## How it showed

A move of three boards was committed, and one voter applied it. The decider then lost its latest entries. The other voter's reminder made it record an abort, and a resend was `rejected`, which invites the client to send the move again under a new name.
Two boards sufficed if the voter was out of reach during the resend.

Found by a reviewer who tried to break [an earlier fix](vote-reused-after-a-loss.md#the-attempt-to-break-it).

## Cause

A decider took the lack of a decision as proof that nothing was applied.

## Fix

For ten minutes after a loss, a decider asks every voter before it gives a client any rejection of a multi-board edit (`RejectionCheck`). If one has the edit committed, a resend is `expired`, which sends the client to the histories.
It also asks them before it makes any hold. If one is silent then, the edit is `refused`, as it has had no effect. Only an edit whose voter falls silent later is `unknown`. At first every such edit was, which seed 20092074 showed.
Voters forget their parts in time, so a board that has had a loss never rejects a multi-board edit that is over five minutes old. That is `expired` too.

## Test

`PartlyLostMoveTest.aMoveOfThreeBoardsIsNotAbortedAfterOneVoterHasAppliedIt`, `aResendIsNotAbortedWhileTheVoterThatHasAppliedItIsOutOfReach`, `aNewMoveWithAVoterThatLacksAMajorityIsRefusedSoonAfterALoss` and `aResendIsNotAbortedAfterItsVoterMayHaveForgottenIt`.
The simulator's checker of outcomes no longer excuses such a rejection.

## Cost

A new kind of step. During those ten minutes a move takes one more round and a rejected one two, and it is `refused` instead of `aborted` while a voter is out of reach. A replica starts them anew when it loads a snapshot of a board that once had a loss.
