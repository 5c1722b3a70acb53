# A server that caught up on a small disk stayed full for good

## How it showed

A server with a disk of 290 MB and boards of 29 MB was paused under load, and resumed. While it caught up its disk became full, and it freed no segment from then on, also after a restart. Nothing was lost.

Found by a tester who tried to break the fix for [a reserve that was too small](reserve-too-small-for-its-moves.md), on real servers.

## Cause

A replica that has fallen behind cannot have its state confirmed, so it makes no checkpoint. The log could only copy all that it had fetched, which used the reserve and gained nothing. The replica needed room to catch up, and had to catch up to make room.

Two other writers used the reserve up. A member that repaired a gap fetched into it although its group was not waiting, and a page of copied history was written whole once there was room for its first edit.

## Fix

On a full disk, a replica that is behind replaces a log that is much larger than its state with a peer's snapshot, which is confirmed already (`LogShrinker`). That takes the place of its move. If no segment is freed for three seconds, all ledgers are asked to shrink, the oldest first.

Gap repair waits on a full disk if the other members with room are a majority. A copy of the history stops at the edit after which the log has no room.

## Test

`CatchUpOnAFullDiskTest`, for replicas that are outside the view, and for a member that repairs a gap (`aGapThatNobodyWaitsForIsNotFetchedIntoTheReserve`).

## Cost

Availability: after a start on a full disk, a replica waits up to three seconds for its peers before it copies its log. A snapshot leaves a gap in the history, which is then copied from the peers.

## What is left

The snapshot needs a peer that works in a view and is not copying history itself, and room for one state. Without such a peer the log is copied, but [only if that frees a segment](full-disk-spends-its-reserve.md). Otherwise the server refuses edits until a peer is back.

## The attempt to break it

Seven runs on small disks, with 23,173 confirmed edits and 31 kills, lost nothing. Only 13 of the kills came while a disk was full, and none with a loss of power.
In two runs a server that had been killed while full was still full 30 s after the load had ended. That was [traced and fixed later](full-disk-spends-its-reserve.md).
