# A roomy server could fill another member's heap with tombstones

## How it showed

With 40,000 clients sent through a server of 4 GiB, a board kept more tombstones than a member of 64 MiB allows for all of its boards. A dozen such boards would leave that member no room, and none of its boards could grow.

Found by a reviewer who tried to break [an earlier fix](expired-after-wrong-clocks.md#the-attempt-to-break-it).

## Cause

The sender of an edit [says how long names are kept](expired-after-wrong-clocks.md), and it looked only at its own heap.

## Fix

It takes the least room that any member has reported (`BoardMemory.hasRoomForTombstones`).

## Test

`ForgettingTest.aRoomyServerDoesNotFillAnotherMembersHeapWithNames`.

## Cost

One member that is short of memory makes the board keep only 1,024 names.
