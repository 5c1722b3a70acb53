# An abandoned upload of history was served under wrong seqs

## How it showed

A tester killed a server during a restore, and finished the restore `--without-history`. The server returned by a snapshot, and the cluster then served 8,610 edits under `seq`s that they never had.

## Cause

The archive stores edits by ordinal, and the board's jumps turn those into `seq`s. Opening the board cleared the jumps and erased the edits. A replica that skipped this step got the cleared jumps, but kept its edits.

## Fix

The jumps stay, so an ordinal never changes its meaning. They are true of the board whether or not it has the edits around them.

## Test

`RestoredHistoryTest.aServerThatMissedTheEndOfAnAbandonedUploadShowsNoEditUnderAnotherSeq`.

## Cost

Such a replica keeps its part of the history, under the right `seq`s, until that expires.
