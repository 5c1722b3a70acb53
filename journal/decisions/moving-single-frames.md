# A full disk moves only the frames of its oldest segment

**Decision:** If a full disk has no room to copy whole ledgers, it moves single frames. No other write may take the room that this needs. **Status:** still holds.

## The problem

A segment was freed by copying every ledger that began in it, which could take as much room as all live data. [Interrupted checkpoints, very large boards](../bugs/reserve-too-small-for-its-moves.md) and [a fetch that its group waited for](../bugs/full-disk-spends-its-reserve.md) each left less. The server then refused edits until an operator made room.

## The options

Only the last was built.

| option | result |
| --- | --- |
| Let the reserve grow without a limit. | It took the log to five times the size of its boards, and small disks would always be full. |
| Free segments in the middle of the log. | Interleaved ledgers leave no segment without live data. |
| List all frames again after each segment. | A list takes about 3% of a ledger of small records, so a ledger of thirty segments would gain nothing. |
| **List the frames once, and log each move as a change.** | Freeing a segment takes about one segment, and a crash wastes at most a batch or a list. |

## How it works

A `LISTED` base names a ledger's frames where they lie. A `MOVED` change then replaces one record, or one frame of the checkpoint (`SegmentEvacuator`). The ledger pins its oldest frame or its list, whichever is older.
Recovery does not need the base that the frames once belonged to. If it has met any damage, it reads the frames that are still listed at the end, and cuts the ledger off before the first that is lost. It records that with a new list.

Whole copies are still preferred, since they keep a ledger in order. One that began before the disk was full stops where the room for single frames begins. So does a checkpoint or a snapshot, unless the log has no garbage to free. A fetch also leaves room for the largest checkpoint.

## What failed

The model test found both mistakes. Listed records that a later checkpoint had turned into history could point into freed segments after a restart. And a copy failed on the stand-in for an unreadable frame while that was still in memory.

## Test

`FullDiskReserveTest`, `CatchUpOnAFullDiskTest.aFlushThatItsGroupWaitsForLeavesEnoughToFreeASegment` and `LogModelTest.theSameHoldsForFramesThatAreMovedOneByOne`.

## Cost

Three kinds of frame in format 12, which use up the four bits for kinds. A fetch stops earlier on a full disk, so a board that needs that member waits until the log has shrunk. Damage to a listed ledger can cost the replica more of its log than the damaged part.

## What is left

A program or another lane that takes each freed segment at once can still use the reserve up. A log of which checkpoints take over half frees nothing, and its disk is simply too small.
