# The heap that a refusal named could be too small

## How it showed

A server refused to start, and said that its boards needed 103 MiB. With that heap, 11 of its 17 replicas waited for memory.

Found by a tester who tried to break the fix for [a restart with a smaller heap](restart-with-a-smaller-heap.md), on real servers.

## Cause

The refusal named the recorded need. That is recorded only in steps, so the boards may have grown since, and a JVM reports a little less heap than it was given.

## Fix

The refusal adds one step, and the eighth that a JVM may keep (`HeapRecord`). Which heaps are refused has not changed.

## Test

`SmallHeapTest.theHeapThatAServerAsksForHoldsWhatHasGrownSinceTheLastRecord`.

## Cost

The heap that is named is at least a fifth larger than before.

## The attempt to break it

A real server became ready with exactly the heap that the refusal named.
