# A board whose majority waited for memory could not be deleted

## How it showed

Eight servers each accepted a large edit at the same moment, for boards whose other two members had small heaps. Both of those [waited for memory](boards-outgrow-the-heap.md#fix) on some of the boards. `board delete` of such a board never ended,
although deleting boards is how an operator makes room.

Found by a reviewer who tried to break [an earlier fix](boards-outgrow-the-heap.md#the-attempt-to-break-it).

## Cause

A deletion seals the board through its own log, behind the message that did not fit.

## Fix

A waiting replica of a board that is being deleted may use another fifth of the heap, which it gives back with the rest of the board.

## Test

`SmallHeapTest.aBoardWhoseMajorityWaitsForMemoryCanBeDeleted`.

## Cost

Boards may take four fifths of the heap until such a deletion ends. If its backlog needs even more, it waits for room or for a larger heap as before.
