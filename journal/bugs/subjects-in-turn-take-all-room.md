# A few subjects in turn left no room for anyone's outcomes

## How it showed

In a test, 40 subjects flooded a board one after another. Every other subject was then refused, even one that settles each edit, until the outcomes were ten minutes old.

Found by a reviewer who tried to break [an earlier fix](outcomes-fill-the-heap.md#the-attempt-to-break-it).

## Cause

Each subject may take half of the room that is left, so the room halves with each.

## Fix

A subject with less than a thousandth of the pool may go beyond the limit, until some member has exceeded that by a quarter. Shutting out the others now takes over 250 subjects.

## Test

`BoardMemoryTest.subjectsThatFloodInTurnDoNotShutOutOneThatSettles`.

## Cost

Outcomes may take five sixteenths of the heap.
