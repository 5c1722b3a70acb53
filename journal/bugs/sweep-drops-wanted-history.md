# A full disk erased the history of quiet boards

## How it showed

After three disks had been full for 20 s, four of a quiet board's 30 edits were answered with 410.

Found by an independent test of the history, on real servers.

## Cause

Without room to rewrite a pack, the sweep deleted it whole, trusting peers that did the same.

## Fix

Such a pack stays.

## Cost

On a full disk, only packs without any wanted edit free room at once.

## Test

`ArchiveRoomTest.aPackThatCannotBeRewrittenKeepsItsWantedEntries`.
