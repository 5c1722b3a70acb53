# Restores and waiting boards were outside the account of memory

## How it showed

It was found by reading, and shown by the tests below. A restore loaded boards whatever the heap. And each `PUT` of a board that had to wait for room left its replicas open, without a limit.

Found by a reviewer who tried to break [an earlier fix](boards-outgrow-the-heap.md#the-attempt-to-break-it).

## Cause

A restore never asked `BoardMemory`. The limit on foundings counted requests, which end after 5 s, while their foundings stay.

## Fix

A restore's upload is refused as `overloaded` while boards take half of a member's heap. No further board is entered while 1,024 are unfinished, and the refusal says why.

## Test

`BoardMemoryTest.aRestoreStopsAtHalfOfTheHeap` and `SmallHeapTest.boardsThatWaitForRoomDoNotPileUp`.

## Cost

A backup whose boards take over half of the heap needs a larger one to be restored. 1,024 boards that wait for one server keep all others from being made, until there is room or they are deleted.
