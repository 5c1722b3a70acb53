# A restore reserved no room for the boards' recent clients

## How it showed

A server with a heap of 40 MB accepted and opened eight restored boards that took over 200 MB by its own account. Each had a tiny state and 50,000 recent clients.
The backup of a large cluster with many clients could thus have run a smaller one out of memory.

Found by a reader of the code, and confirmed by a test of the account.

## Cause

A board [reserves its heap with its first piece](restore-outgrows-the-heap.md), and opening it then needs no room. The reservation left out the clients' watermarks, which take a few bytes each in the backup, and about half a kilobyte once the board is open.

## Fix

The command counts them when it measures a board (`RestoreUpload.heapBytesOf`).

## Test

`RestoreMemoryTest.aBoardReservesTheRoomOfItsRecentClientsToo`.

## Cost

If a cluster's states have filled its heaps, and its recent clients take over a tenth of a heap besides, its backup needs larger heaps or more servers. The restore says so, and nothing is lost.

## The attempt to break it

A tester read the change, and found no fault in it. It was not tried on real servers.
