# A crash on full disks lost the newest history

## How it showed

The guide admitted that about ten seconds of history were lost if all of a board's disks were full and its servers crashed.

Found by a review of the documented limits.

## Cause

A checkpoint went ahead when the log had no room for a copy of the edits that were in no pack. A failed write or a full disk also let the log free the copies that it had.

## Fix

No checkpoint is taken without that copy (`Application.prepareCheckpoint`). The log keeps it on a full disk too. If it is in the way, the archive writes it again at the log's end.
Packs are now written even while the log calls the disk full, since that is what lets the log go on.

## Cost

A disk with room for neither a pack nor the copy stays full until the operator frees some.

## Test

`ArchiveRoomTest.theLogCarriesProtectedEntriesForAsLongAsNoPackCanBeWritten`, `entriesThatNeitherAPackNorTheLogHasRoomForAllowNoCheckpoint` and `aFullDiskFreesNoSegmentThatIsKept`.
