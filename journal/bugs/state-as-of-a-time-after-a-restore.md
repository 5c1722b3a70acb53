# A state as of a time changed after a restore without history

## How it showed

Such a board was read as of a time 1.5 s ahead, and then edited. The same read then had the edit. An earlier moment became 410 at the first edit.

Found by a test that tried to break the [fence](../decisions/fencing-a-moment.md).

## Cause

Only the board's own time dated its state, so the read skipped the fence, which would have moved that time.

## Fix

Until its first edit, the time of the restore dates the state, so the read is fenced like any other. Afterwards the first edit's base serves the moments in between. A board that has lost its last edit's time in another way waits for a moment that is ahead.

## Test

`RestoredHistoryTest.withoutAnyHistoryAStateAsOfATimeStaysAsItWasRead`.
