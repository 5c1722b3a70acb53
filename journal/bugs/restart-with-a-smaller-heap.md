# A server that was restarted with a much smaller heap ran out of memory

## How it showed

A replica restored its own checkpoint whatever it took. The server then died of a full heap, at the start or in the middle of its work.

Found by the developer of [the account of memory](boards-outgrow-the-heap.md#what-is-left).

## Cause

Messages and peers' snapshots can wait for memory, and a checkpoint cannot. A check after each restore would come too late for one large board, and could refuse the very heap in which the boards had been running.

## Fix

A server records in its log the size of its heap, and the least heap in which its boards would be below their ceiling (`HeapRecord`). If its heap is over an eighth short of both, it logs how much it needs.

At first it then refused to start, and so served none of its boards. It now restores only the checkpoints that leave its boards room to grow (`UnopenedBoard`). Each other replica keeps its log, votes, is surveyed with its checkpoint's `seq`, and is opened when there is room.
It writes no checkpoint, and begins no era, because it cannot tell which of its edits are certain. A state is built for measuring only if a rough bound from its JSON fits. Lanes that are many for their heap recover in turns.

## Test

`UnopenedBoardTest`, `LargeBoardsTest.aServerThatRestartsWithASmallerHeapServesTheBoardsThatFit`, and `SmallHeapTest.aServerDoesNotOpenABoardThatHasOutgrownItsHeap`, for states and for outcomes.

## Cost

Format: one more ledger in disk format 9. It is written when the need has changed by a sixteenth and by 8 MiB. A folder of an earlier format has no record at its first start, so do not cut the heap in the same step as that upgrade.
Availability: to cut a full server's heap, move or delete its boards first.

## What is left

The server still refuses to start if one board's log takes over a fifth of the heap, since a checkpoint is read whole, or if a board that does not fit may have old history to import. It is not ready while a board waits.
A replica that is not open cannot rewrite a log that the disk loses meanwhile, so its lane may then wait for a restart.
