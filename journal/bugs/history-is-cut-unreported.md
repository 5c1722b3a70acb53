# History was cut before its retention, by default and without a report

## How it showed

At half of the disk, all replicas dropped the oldest edits of their largest boards. `status` showed nothing. A deleted board came back without its first edits.

Found by an independent reading of the manual, and for the deleted board by a test on real servers, in `8cc89249`.

## Cause

We had taken history for data that may give way.

## Fix

Nothing is cut without `--history-share`, and [a board refuses edits instead](../decisions/room-for-history.md). With a share, deleted boards are exempt, and edits that every member has cut are listed as lost.

## Cost

A cluster that relied on the cut now needs the option, or it stops taking edits when its disks fill.

## Test

`HistoryRoomTest`.
