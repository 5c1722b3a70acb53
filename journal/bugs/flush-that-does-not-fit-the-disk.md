# A board waited for ever for a flush that did not fit a member's disk

## How it showed

In the simulator, one member of five lagged by more than its log's reserve while its disk filled. The sequencer then crashed, and that member coordinated the view change.
The three healthy members stayed wedged, and refused edits until room was made. With three members, the same disk kept a drain from ending.

Found by a reviewer who tried to break [an earlier fix](transfer-spends-the-reserve.md#the-attempt-to-break-it).

## Cause

The member [did not log the snapshot](transfer-spends-the-reserve.md), because its log could not create the segments. But it wrote nothing else either, so its reserve stayed complete, and its server went on saying that it had room.
Every rule that lets a group go on without a full disk looks at that.

## Fix

A replica says in its status that the log has failed to create the segments for a response (`DiskWait`), and then counts as one on a full disk. The server's other groups do not.
That outlasts the transfer, so that the replica does not coordinate again at once. It ends when the segments exist, or after five minutes without a transfer.

## Test

In `FullDiskAndASecondFaultTest`: `aCoordinatorWhoseReserveIsCompleteButTooSmallForTheCutMakesWayToo` and `aLeaverIsTakenBackIfTheFlushDoesNotFitAReserveThatIsComplete`.

## Cost

One byte in a member's status, in wire version 6.
