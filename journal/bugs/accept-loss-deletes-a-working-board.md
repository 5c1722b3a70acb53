# A mistaken `accept-loss` deleted a working board for good

## How it showed

A board's three servers were cut off from the directory, and the operator named them as lost. They confirmed five more edits. After the heal the board was 404 everywhere.

Who found it was not recorded: it was already a known limit when the review of `c04ea8f6` reproduced it.

## Cause

Cut off and dead look alike, and a board must work without the directory, so the command cannot be refused. But it recorded an ordinary deletion, which every server obeys by erasing its replica.

## Fix

The command now records a `WriteOff`, which keeps the board's entry and its name. No server erases a replica of such a board. One that has a copy sends `Reinstate`, and the board is listed again.
The stale copy of a former member does not count.

A voter used to drop its hold when its decider was written off, so a move that the decider had committed was half applied once it was back. The voter cannot tell that from a true loss, so it now stays in doubt.
Deleting the board that was written off ends the doubt, and that board then never returns. Deleting the voter ends it too.
Keeping only the part, or only the hold, would let reads show half of the move and let later moves overtake it.

## Test

`QuorumLossSurveyTest.aWorkingBoardThatIsGivenUpBehindAPartitionComesBackWithAllItsEdits`, and `SetAsideTest.aBoardThatWasGivenUpIsListedAgainWhenAServerReturnsWithIt`.
`SetAsideTest.theStaleCopyOfAFormerMemberDoesNotListABoardThatWasGivenUp`, `PartlyLostMoveTest.aMoveIsWholeAfterItsDeciderWasGivenUpByMistake`, `aVoterWaitsForADeciderThatWasGivenUpUntilThatIsDeleted` and `aVoterCanBeDeletedAfterItsDeciderWasGivenUp`.
The torture's CUT_OFF experiment now demands that the board comes back, and only then deletes it to salvage its copies.

## Cost

Two new changes of the directory, and a larger record for such a board. A board that was rightly given up reappears, without a majority, if one of its disks turns up.
After a true loss of a decider with a move under way, the voter refuses default reads, moves and backups until the operator gives the second command. The first command and `status` name it.
It is not needed if all of the decider's servers answer without a copy while a voter is in doubt: the first command then deletes the board for good, and says so.

## What is left

Between the command and the heal, the board is 404 on the directory's side. That is the command's meaning: the directory sees the same as after a true loss, where the board must count as deleted.
If a survivor was in reach, the command makes it go on, and [the other side's edits are set aside](lost-server-rolls-the-cluster-back.md#what-is-left).

## The attempt to break it

A decider was written off between its commit and its voter's, which showed the half-applied edit above. Reading found that the stale copy of a former member also listed the board again. Both are fixed.
A voter was written off, and its decider deleted, which left [a move half applied](deleted-decider-takes-its-decision.md). That is fixed too.

A decider was truly lost on real servers, with moves under way. `board delete` ended the doubt and backups worked again, but `status` did not name that command. It now does, and servers that answer with empty disks end the doubt at once
(`PartlyLostMoveTest.acceptingTheLossEndsTheDoubtIfTheDecidersServersAllAnswerWithoutACopy`). `server remove` does not end it: a board whose servers were cut off, written off and removed came back with an edit that it had confirmed meanwhile.
