# Placement ignored the sizes of heaps

**Found by** the developers of the fixes for [spreading](spreading-overfills-a-small-heap.md) and [restores](restore-outgrows-the-heap.md).

**How it showed.** A board that a repair had put on a small heap could not grow, even after a large server had joined. A restore onto three large and three small servers was refused, although it fitted the large ones.

**Cause.** The directory knew no server's heap, and nothing moved a board for lack of memory.

**Fix.** A server registers its heap, and a restored board goes where it leaves the lowest fraction filled. A server on which a board cannot grow asks the directory to replace it in the rosters of its largest boards (`HeapRelief`).
The newcomer must have room for twice the board, so that boards do not go back and forth. Pins, the spread over zones, repairs, drains and a pause of replacement all go first.

Moving a restored board only after a refusal was not built: a roster of three small servers has no majority with which to move.

**Test.** `MoveToSmallHeapTest.aBoardThatARepairHasPutOnASmallHeapGrowsAgainOnceALargeServerJoins` and `RestoreOntoSmallHeapsTest.aClusterThatFitsOnItsLargeServersIsRestoredBesideSmallOnes`.

**Cost.** Two fields in the directory, in format 12. A nearly full server sorts its boards every 5 s, and monitors the servers of its cell.

**What is left.** Zones and cells are chosen before heaps. A board of a user's app needs more free room than others, and may be refused before its server sends any away.
