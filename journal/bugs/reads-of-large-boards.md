# Reads of several large boards at once ran a server out of memory

## How it showed

A server with 256 MB of heap and no replicas was sent 16 reads at once, each of the same eight documents of 15 MB. It ended with `OutOfMemoryError`. Such a read needs only the right to read.
After the first fix, the same flood still killed a member of those boards that had 512 MB.

Found by a reviewer who tried to break [an earlier fix](gateway-buffers.md#the-attempt-to-break-it).

## Cause

A read keeps each board's copy until the last one arrives, and the gateway charges only the whole answer. Even a read that had been refused went on collecting copies.
The gateway then copied a whole answer into one array on the heap, while the next read was already being collected. Nothing compared a read, or the copies that are queued for other servers' reads, with the heap.

## Fix

`MultiBoardRead` counts those copies for the whole server. While other reads hold 16 MiB, a read of more than 64 KiB is refused as `overloaded`. A read that has failed keeps nothing.

The copies, with the answers of the last second, may take half of the heap that the boards leave, and so may the queue for other servers (`RpcStreams`). An HTTP answer is written straight to its direct buffer.

## Test

`MultiBoardReadTest`, `RpcStreamsTest.copiesForCutsStayWithinTheRoomThatTheHeapHas` and `HttpResponsesTest`.
Real servers lived through floods at the server with 256 MB, at the member with 512 MB, and at both. A single reader got its 120 MB from either. Of 16 readers at once, nearly all were refused, mostly as late.

## Cost

Large reads of several boards take turns on each server. One that takes over half of a server's free heap is refused there as `overloaded`.
