# A stall of the disks left confirmed edits out of every history

## How it showed

Under large edits, the disks of three servers stalled for two seconds at a time. Up to 32 confirmed edits were then answered with 410.

Found by an independent test of the history, on real servers.

## Cause

The backlog was checked only when an edit was admitted. The edits in flight were then applied at once, on all replicas alike, and each archive dropped what did not fit, trusting its peers.

## Fix

The archive takes every edit. At half of its backlog it holds back the log, so that the lane logs no more messages, whoever sends them. At all of it, the replicas also stop applying what is logged. See [the design](../decisions/history-is-never-dropped.md).

## Cost

A slow archive now slows all boards of its lane. A replica that has stopped applying waits for up to a second. The counter `tessera_archive_edits_left_out_total` is gone.

## Test

`UnwritableHistoryTest.oneServerThatCannotArchiveFallsBehindAndCatchesUp` shows that the backlog stays bounded on a server that admits no edit itself.
