# A server that was killed while its disk was full stayed full for good

## How it showed

A server with a disk of 185 MB was killed again and again while it caught up, at times together with its peers. After one restart it freed no segment any more, although the states of its boards took less than a tenth of the disk. Nothing was lost.

Found by a tester who tried to break the fix for [catching up on a small disk](catching-up-fills-the-disk.md), on real servers.

## Cause

Three writers spent the reserve without freeing a segment, until it no longer held one snapshot. The first two were traced in that run.

- When all servers restart, the new view names every replica, however far behind. Its flush fetched into the reserve although the other two were a majority. Nor could it take a snapshot during a flush, so its growing log was copied.
- Each copy checked only that it fitted by itself. Two ledgers that needed the oldest segment were copied side by side, and the room ran out before the second was complete.
- A copy that a crash had interrupted began again, and its earlier pieces were garbage at the far end of the log.

A simulated server showed a fourth. A member logged its whole hold-back queue, up to 8 MiB, after one check for room. That is less than a real log's reserve, but with the simulator's small segments it left a backlog that could never be written.

## Fix

A flush waits on a full disk while other members with room work in the view and are its majority, as gap repair does. It may replace its log with a snapshot meanwhile. It goes on into the reserve as soon as the view needs it, and always if the view changes the roster. To the others it is a member that flushes slowly, and it acknowledges nothing, so no quorum is affected.

A full disk begins a copy only if all ledgers that need the oldest segment fit together (`SegmentReclaimer`). Otherwise the room is kept for checkpoints and snapshots, which those ledgers are asked for in each round.

A copy goes on from the pieces that are in the log (`LedgerCarrier`). It reads each, and keeps them only if all equal what it would have written. The log is then the same as if the copy had never stopped, so recovery needs no new rule.

The hold-back queue checks for room before each entry.

## Test

`CatchUpOnAFullDiskTest.aFlushThatNobodyWaitsForLeavesTheReserve` and `aBurstAfterAPauseDoesNotOutrunTheDisk`. `FullDiskReserveTest.copiesThatWouldFreeNothingLeaveTheRoomForLaterCheckpoints`, `crashesInTheMiddleOfAMoveDoNotUseUpTheReserve` and `aCopyAdoptsNoPiecesThatAreOnlyOfTheRightSizes`.
The run on real servers that had shown the bug ended with room on all disks, and so did the same run with other seeds.

## Cost

Availability: a replica on a full disk stays unproven, and serves no reads, until its disk has room. A copy can wait a second for the checkpoints of other ledgers. No format has changed.

## What is left

A fetch that a group waited for still used the whole reserve. In format 12 it leaves the room for [moving single frames](../decisions/moving-single-frames.md).

## The attempt to break it

Two runs on real servers, with 9,079 confirmed edits and 26 kills, 15 of them on a full disk, lost nothing. In one, a disk was full again when room was added, so only the other shows a recovery without help. A power loss during a resumed copy was not tried.

## A snapshot that could not use the last reserve

After the log became short, `aLogThatNobodyCanConfirmGivesWayToASnapshot` stuck with exactly the half segment that is kept for view changes. Copies had used the rest, and a snapshot that would have freed 318 KB was refused.
Such a snapshot may now take half of that reserve. The expected failure of a flush that its group waits for no longer showed with boards of 10 to 14 calls on its own seed, but did on two of eight others. It now tries up to 32 calls, and shows again.
