# A mistaken `accept-loss` deleted a working board for good

## How it showed

A board's three servers were cut off from the directory, and the operator named them as lost. They confirmed five more edits. After the heal the board was 404 everywhere.

## Cause

Cut off and dead look alike, and a board must work without the directory, so the command cannot be refused. But it recorded an ordinary deletion, which every server obeys by erasing its replica.

## Fix

The command now records a `WriteOff`, which keeps the board's entry and its name. No server erases a replica of such a board. One that has a copy sends `Reinstate`, and the board is listed again.

## Test

`QuorumLossSurveyTest.aWorkingBoardThatIsGivenUpBehindAPartitionComesBackWithAllItsEdits`, and `SetAsideTest.aBoardThatWasGivenUpIsListedAgainWhenAServerReturnsWithIt`.
The torture's CUT_OFF experiment now demands that the board comes back, and only then deletes it to salvage its copies.

## Cost

Two new changes of the directory, and a larger record for such a board. A board that was rightly given up reappears, without a majority, if one of its disks turns up.

## What is left

Between the command and the heal, the board is 404 on the directory's side. If a survivor was in reach, the command makes it go on, and [the other side's edits are set aside](bug-lost-server-rolls-the-cluster-back.md#what-is-left).

A board that holds a part of a multi-board edit drops it once the decider is written off, so the edit is half applied if that decider had committed it and comes back
(`PartlyLostMoveTest.aMoveIsWholeAfterItsDeciderWasGivenUpByMistake`, expected to fail). The voter cannot tell that case from a true loss, in which the command is what ends its doubt.
Keeping the hold would need a second command that makes a write-off final.

## The attempt to break it

A decider was written off between its commit and its voter's, which showed the half-applied edit above. By reading, the stale copy of a former member also lists the board again, though with no copy, until the command is repeated.
