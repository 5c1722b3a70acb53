# A server that a board had outgrown could not be drained

## How it showed

A server returned with too small a heap for its boards, and was drained. The boards' oldest edits had left the history. The drain never ended, and the boards stayed on four servers of which three worked.

Found by an independent test of [the rule that a copy waits for every member](a-copy-passes-over-a-silent-holder.md), which caused it. No release had it.

## Cause

A replica that has not caught up refuses to answer for its history. The newcomer waited to hear whether the leaver still had the oldest edits, and the leaver waited for the newcomer to finish.

## Fix

In `Reconfiguration`, a leaver that is out of the view, and lacks the memory or disk to catch up, is treated as a dead one. It leaves once a majority of the next roster has its whole history.

## Cost

Such a leaver may take along edits that all the others have cut for room, as a dead one may. If the member without room is not the leaver, the move still waits until it has room.

## Test

`SmallHeapTest.aServerThatABoardHasOutgrownIsDrainedAlthoughTheHistoryHasBeenCut`.
