# An upgrade on a small disk erased old history

## How it showed

With 321 of 400 MB in use, all replicas dropped 28,663 of 99,701 edits, which would have fitted several times over a moment later. On a full disk, half of the history went.

Found by an independent test of upgrades, on real servers.

## Cause

The old log counted as another program's files, while the import itself kept all of it. A full disk overrode that, and freed what had not been imported.

## Fix

[Other files no longer shrink the room](other-files-erase-history.md), and a full disk frees no kept segment. So that it does not stay full, the imports of all boards run in the order of the log (`ImportQueue`), and let each segment go once its edits are in packs.

## Cost

The old history's index is read twice. A disk without room for even one pack waits for the operator.

## Test

`ArchiveRoomTest.aFullDiskFreesNoSegmentThatIsKept` and `anotherProgramThatFillsTheDiskCostsNoEntry`. The freeing during an import was run only on real servers.
