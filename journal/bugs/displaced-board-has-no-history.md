# A board that had lost its name had no history, and a deletion purged it

## How it showed

The directory forgot a board, its name was used again, and its servers were adopted. `adopt` announced a kept copy, but `status` named nothing. The history was 409, `backup` exited with 0 without it, and `board delete` purged the board although it promises a way back.

Found by an independent test of the operator's tools.

## Cause

Such a board stays a group under a substitute name, and only reads of its state were translated to that name.

## Fix

Pages of its history are translated too, so backups have them. `status` names it, `adopt` says what it becomes, and a plain deletion is refused with the name of the purge.

## Test

`DirectoryLossTest.aNameThatIsTakenAgainLeavesBothBoardsWholeAndApart`.
