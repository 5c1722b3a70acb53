# A deleted decider took with it a decision that a voter lacked

## How it showed

A move of three boards was committed. One voter's servers went down before they heard of that, `accept-loss` wrote the voter off, and the decider was deleted.
When the voter's servers returned, it dropped its hold. The move was applied on the other voter alone.

Found by a reviewer who tried to break [an earlier fix](accept-loss-deletes-a-working-board.md#the-attempt-to-break-it).

## Cause

A decider that was being deleted stopped waiting for a voter that was written off, and a voter takes a deleted decider for an abort.

## Fix

Such a decider keeps the commit open, and hands it to the directory in the change that completes its deletion (`OwedCommit`). So at any time one of the two has the decision.
A voter that finds its decider deleted asks the directory before it drops a hold.
Making the deletion wait would have brought back [a deletion that never ends](decider-never-deleted.md) after a true loss.

## Test

`PartlyLostMoveTest.aMoveOfThreeIsWholeAfterAVoterWasGivenUpByMistakeAndTheDeciderDeleted` and `aVoterThatReturnsAppliesOnlyWhatItsDeletedDeciderHadCommitted`, and `DirectoryTest.allThatADeletedBoardMayOweFitsOneMessage`.

## Cost

A new field in the directory's `Forget` and in its record of a deleted board (disk format 9), and a new question to a keeper (wire 6). The directory keeps some 50 bytes for each such commit, for good.
One voter can be owed at most 8,192 commits, which is what the directory takes. If several are owed more than that together, the deletion waits until some of them have returned or been deleted.
The commits are edits of the directory like any other, so accepting the loss of its latest edits can lose them.
