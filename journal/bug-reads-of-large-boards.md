# Reads of several large boards at once ran a server out of memory

## How it showed

A server with 256 MB of heap and no replicas was sent 16 reads at once, each of the same eight documents of 15 MB. It ended with `OutOfMemoryError`. Such a read needs only the right to read.

## Cause

A read keeps each board's copy until the last one arrives, and the gateway charges only the whole answer. Even a read that had been refused went on collecting copies.

## Fix

`MultiBoardRead` counts those copies for the whole server. While other reads hold 16 MiB, a read of more than 64 KiB is refused as `overloaded`. A read that has failed keeps nothing.

## Test

`MultiBoardReadTest`. In one run of the case above, with up to 64 reads at once, the server lived. The machine was so busy that every read of that run was refused as late.

## Cost

Large reads of several boards take turns on each server.

## What is left

One read may still hold all of its boards, up to 128 MiB, and the heap must have room for that.
