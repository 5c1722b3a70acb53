# Readers of several large boards ran a server with several lanes out of memory

## How it showed

Twelve readers asked for cuts of eight full boards, on servers with four lanes and 800 MB. One server queued 553 MB of copies, where the manual allowed 320, and ended with `OutOfMemoryError`. With one lane it did not.

Found by an independent test of heavy use, on real servers.

## Cause

Each lane compared its own queue with a room that was computed for the whole process. The same mistake was in every place that copies a large state. Each lane could serialize one, cache one, queue one, checkpoint one, donate two, and receive any number. None of that was taken off the clients' budgets, so the limits added up to more than the heap.

## Fix

All these copies are charged to one count in `ServerHeap`, through claims on a `CopyRoom`. A claim adds to the count before it checks the sum, so two lanes never get the same room. The room shrinks with what clients use, and their budgets shrink with what copies use.

| Copy | Without room |
| --- | --- |
| Serializing a state for readers or watchers | It waits for its turn. A cut is refused. |
| A cached state that is larger than the cache | It is dropped after the turn. |
| A snapshot that waits for a link, or is arriving from one | The read is refused as `overloaded`, or the feed is closed and opens again. |
| The copies that a cut holds | The cut is refused. |
| A large checkpoint, or the replay of a kept copy | It waits. |
| A snapshot for a peer, or from one | The receiver asks again. |

One copy for each purpose may overdraw the room, two for donors, and none for cuts. Without that, a board that is large for its heap could never be read or saved, and a flood of readers could stop checkpoints and repairs.
The lanes' queues of small messages stay their own, and shrink in proportion when a lane has less than 448 MiB.

Fixed parts for each lane were not built: with eight lanes in 800 MB, no part would hold a cut of three full boards.

## Test

`LargeBoardsTest.theCopiesThatAllLanesQueueForCutsStayWithinHalfOfTheHeap` and `theSnapshotsThatASmallServerFetchesAtOnceLeaveRoomToInstallThem`, `RpcStreamsTest.answersThatArriveTogetherAreRefusedBeyondTheRoomOfAllLanes` and `ServerHeapTest`, with one lane and with eight.
On real servers with eight lanes and 800 MB, the same readers made a server queue at most 285 MB, and none ended.

## Cost

Queued and held copies now share one room, so large cuts are refused sooner on a full or busy server. A state transfer that finds no room is tried again after a second. No format changes.

## What is left

The overdrafts are bounded whatever the number of lanes, but they are outside the sum. If all coincided for boards of 16 MiB, beside full pools and full budgets of clients, they could still exceed a heap of a few hundred MB.
A refused cut does not withdraw the copies that other servers have queued for it.
