# A server that was restarted with a much smaller heap ran out of memory

## How it showed

A replica restored its own checkpoint whatever it took. The server then died of a full heap, at the start or in the middle of its work.

Found by the developer of [the account of memory](bug-boards-outgrow-the-heap.md#what-is-left).

## Cause

Messages and peers' snapshots can wait for memory, and a checkpoint cannot. A check after each restore would come too late for one large board, and could refuse the very heap in which the boards had been running.

## Fix

A server records in its log the size of its heap, and the least heap in which its boards would be below their ceiling (`HeapRecord`). If its heap is over an eighth short of both, it stops before it restores anything, with one line that says how much it needs.

## Test

`SmallHeapTest.aServerRefusesToStartWithAHeapThatItsBoardsHaveOutgrown`, for states and for outcomes.

## Cost

Format: one more ledger in disk format 9. It is written when the need has changed by a sixteenth and by 8 MiB. A folder of an earlier format has no record at its first start, so do not cut the heap in the same step as that upgrade.
Availability: to cut a full server's heap, move or delete its boards first.

## What is left

Such a server serves none of its boards, although some would fit (`LargeBoardsTest.aServerThatRestartsWithASmallerHeapServesTheBoardsThatFit`, expected to fail). Leaving the large ones unopened was considered, and not built.
A peer's first message opens a replica, and a survey reports an unopened one as no copy, so `accept-loss` could go on without the best log. A safe fix needs a replica that votes and reports from its log while it has no state.
