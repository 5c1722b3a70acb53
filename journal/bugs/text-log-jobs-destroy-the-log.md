# A job for text logs and a crash destroyed the log

## How it showed

`logrotate` or a clean-up job emptied or deleted `*.log` on all servers, and they crashed before they had written the files again. On a full disk they never could.

Found by a review of [the limits of the first repair](emptied-log-files.md#what-is-left).

## Cause

The only name of each segment was one that such jobs look for.

## Fix

Each segment has a hard link, `*.segment` (`SecondNames`). The guard and each start give a lost first name back, which takes no room. `logrotate` skips a file with several links, also with `copytruncate`.

## Cost

Two more changes of the folder for each segment, and none for an edit. A tool that copies a folder without its links doubles the log until the next start. After a rollback the second names keep their room until they are deleted. A file system without links is guarded as before.

## Test

`SecondNamesTest` and `RandomStorageFaultsTest`. Three real servers were paused, hit by `logrotate` 3.21 with `copytruncate` or by `rm`, and killed. They kept every edit.

## What is left

A job that truncates `*.log` itself still empties the one file behind both names (`StorageLimitsTest.aCrashJustAfterTheFilesWereEmptiedLosesNothing`). Dropping the first names in a later format would end that, but breaks the tools that look for them. A second copy of each batch would end it too, for twice the room and writes. Neither was built.

No design survives a job that empties every file on a majority just before a crash, since nothing is left then.
