# Three guards took an error or a stranger's file for an answer

## How it showed

- One failed look at a path in the log's folder stopped a running server. Shared storage fails on all servers together.
- A start whose direct reads failed, while the page cache had the newest segment, wrote all of that segment again in place. A loss of power could then have torn confirmed edits.
- After another server's folder was unpacked over that of a running server, its next start was refused.

Found by testers who read the code. The tests below confirmed each.

## Cause

The log's check treated every error but a missing file as fatal. The repair of the page cache took a sector that it could not read for one that the device lacked. Nothing guarded the file `owner`.

## Fix

An error of `stat` is a failed read, so the log waits and looks again. A segment that cannot be compared with its device is replaced by a copy, as on a file system without direct reads. `DataFolder` sets a stranger's `owner` aside and writes its own again, unless the folder itself is another.

## Test

`ReplacedFolderTest.errorsOfStatOnlyDelayTheWork`, `PageCacheRepairTest.sectorsThatOnlyTheCacheGivesAreNotWrittenInPlace` and `DataFolderOwnerTest`.

## Cost

A server whose folder stays inaccessible now shows a stalled disk instead of stopping.

## What is left

An error of `stat` still stops the server in the instant in which it opens a new segment or sets a stranger's file aside.
