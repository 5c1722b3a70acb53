# The index of the log outgrew the heap

**Replaced by [the archive](../decisions/archive.md),** whose index is on disk.

## How it showed

Three members of a replicated counter, with heaps of 128 MiB, all ran out of memory after 14 million messages of one byte, and again at each start. Tessera's own servers did the same after 12 million edits of one small board.

Found by a tester of the group library, on real servers.

## Cause

The index takes over eight bytes for each record, also for those before a checkpoint, until its segment is reclaimed. That happens only at 4 GiB of log, whatever the heap, and no account counted the index.

## Fix

The log counts the records of each segment, and indexes only as many of the newest as fit a sixteenth of the heap (`IndexHorizon`). Older history is forgotten as if its segments had been reclaimed.
Records after a checkpoint are always kept. A recovery applies the same rule while it reads, so a folder that could not be opened before now can.

Reclaiming the segments instead would have tied the heap to the moves of large ledgers, which can take long, and would not have helped a recovery.

## Test

`IndexHorizonTest`.

## Cost

History: a server keeps about seven million records for each GiB of heap, even if its disk holds more. With the usual heap of 4 GiB, that is about what 4 GiB of log hold. Speed: once the limit is reached, all ledgers are visited once for each segment.

## The attempt to break it

Real servers with heaps of 64 MiB took 1.5 million edits, with a server that was away, a restart of all, and a wiped disk. Idle boards kept their states, and no page of history had a gap. All three tests fail with the fix undone.
