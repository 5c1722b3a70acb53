# The index of an earlier release's log filled the heap

## How it showed

By reading. A log of disk format 10 can hold tens of millions of records, and the first start indexed them all.

Found by a review of the archive.

## Cause

[The bound of the index](log-index-outgrows-the-heap.md) went when the history left the log, but an upgrade still reads such a log.

## Fix

A server's start indexes as many of the newest records as fit a quarter of its heap, and all that follow a checkpoint (`IndexHorizon`).

## Cost

Older history is not imported. The earlier release served only what fitted a sixteenth of the heap, so nothing is lost unless the heap shrinks to under a quarter at the upgrade.

## Test

`IndexHorizonTest`. No real log of that length was tried.

## What is left

The group library, `salvage` and `verify --data` set the same bound. No test runs them on such a log.
