# A crash during a start erased what the boot mark had shown

## How it showed

- A busy server crashed, and crashed again just after its first sync. Beside a dead third, its boards then waited, although its disk was current.
- A server started on an old snapshot, and crashed at the same moment. It had then forgotten that its disk was old, took a `vouch`, and the board lost a confirmed edit.

Found by independent tests of the log on real servers.

## Cause

The mark moved at every synced batch. Since the front log, a start's first batches are the replayed ones, which come before the record of the new process and before the replicas' notes that the disk is old.

## Fix

The mark moves from the batch with that record on. For an old disk that is not enough: a few more batches can make its count reach the mark's, and the notes of many replicas take many batches. So before the first write the mark is set to say "old", and it moves only when all that the start has logged is synced.

## Test

`LineageTest`, which crashes a start at fifteen moments.
