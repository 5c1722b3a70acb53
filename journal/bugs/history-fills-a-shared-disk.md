# The history filled a disk that had other files, and edits were refused for good

## How it showed

Other files took 270 MB of each 500 MB disk. After 816 edits the history had the rest, and all edits were refused. The busy board could not even be deleted. The previous release confirmed all 1,600 edits.

Found by an independent test of the archive's fixes, on real servers, before any release had it.

## Cause

To keep [other files from erasing history](other-files-erase-history.md), the room had been made to depend on the disk's size alone. So the default share did not fit on any disk that was half full.

## Fix

`SharedRoom` again limits the archives to what leaves the log its headroom. It also remembers the size that they reached while there was room, or had at the start, and never cuts below that. So only new edits displace old ones. The limit does not apply during an import, which frees the log as it goes.

## Cost

Beside other files, the largest histories lose their oldest edits early, where edits would else have been refused.

## Test

`ArchiveRoomTest.besideOtherFilesTheArchiveStopsGrowingBeforeTheDiskIsFull`. `aRestartBesideOtherFilesCostsNoEntry` guards the other side.
