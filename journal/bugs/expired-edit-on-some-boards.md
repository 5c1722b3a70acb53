# An expired multi-board edit was judged by its first board alone

## How it showed

In the clients' simulated tests. An accepted loss can leave a multi-board edit on only some of its boards. If such an edit expired and its first board lacked
it, both clients said that it was not applied. The TypeScript client then sent it under a new name, and the board that had it applied it twice.

Found by a reviewer who tried to break [an earlier fix](pending-edits-dropped.md#the-attempt-to-break-it).

## Cause

The search of the history stopped at the first board that lacked the edit, and saw neither the edit nor a jump of `seq` on the others.

## Fix

Both clients search every board. The edit was not applied only if no board has it and none has lost edits since. Otherwise it is confirmed if all have it, or
`unknown`.

## Test

`web/client/test/outages.test.ts`, "is not sent again once expired", and `EditQueueTest.anExpiredEditThatALossLeftOnlyOnItsSecondBoardIsUnknown`.

## Cost

An expired edit that was not applied costs a read of each of its boards' histories, and is `unknown` if any of them is no longer kept.
