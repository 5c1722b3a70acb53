# Watches of large boards froze a server

## How it showed

One frame of watches that named two large boards in turn stopped the protocol thread for over 10 s.

Found by the review of `c04ea8f6`.

## Cause

Each watch serialized its board in a timer of its own, and the cache held one board. Beside that, adding or cancelling a watch copied or scanned all of the board's watchers, each snapshot had its own list of the pending edits, and a snapshot for a peer was copied before the link's queue refused it.

## Fix

A board's new watchers start together, and the cache holds several states. `SnapshotPacer` limits the time that goes into large states, for reads too: boards take turns, and one serialization serves all who wait. A read of several boards cannot wait, and is refused when that time is far overdrawn. Watchers are kept in sets, readers share the list of pending edits, and `RpcStreams` checks the size first.

## Test

`ReaderBudgetTest.largeBoardsTakeTurnsAndEachIsSerializedOnceForAllWhoWait`, `addingAndCancellingAWatchDoesNotCopyTheOthers` and `readersShareOneListOfThePendingEdits`; `RpcStreamsTest.aBoardForWhichThereIsNoRoomIsNotCopied`. `ManyWatchersTest` pins the set in `WatchSubscriptions`.

## Cost

A server serializes at most 250 MB of large states a second, and further reads of them wait.

## The other queues and loops

These were checked by reading.

| what a client can grow | its bound |
| --- | --- |
| Waiting and forwarded requests (`AdmissionQueue`, `RequestForwarder`, `CreateBoardHandler`, `LookupCoalescer`) | Counts and deadlines here, and bytes in the gateway. |
| Reads that await a barrier or a hold (`ReadHandler`) | 4,096 for each board, which end when it stalls or is in doubt. |
| Messages in flight (`PendingRequests`) | The groups' `MemoryBudget`. |
| Holds, fences and commit records | 8,192 and 16 MiB for each board, and `BoardMemory`. |
| Tombstones, which each edit may scan | 65,536 for each board, and `BoardMemory`. |
| Messages for peers (`RpcStreams`) | 24 MiB, and 128 MiB for reads of several boards. These do not shrink with the heap. |
| Presence | 50,000 copies a second, and 2,048 messages for each peer. |
| Cached locations | 4,096. |
| The directory | 500,000 boards, whatever the keepers' heaps. It is outside `BoardMemory`, so that boards can always be deleted. |
