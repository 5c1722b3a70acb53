# The history's and the audit log's files were guarded less than the log's

## How it showed

Another program deleted or replaced the history's files on all servers. They were lost if that happened in a server's first five seconds, or just before SIGTERM, or if other files took their names. The audit log's files were never put back.

Found by independent tests of the history and of the storage.

## Cause

The archive had a guard of its own. It opened its files late, compared only their names, ran every five seconds between other work, and was not waited for at a stop.

## Fix

`FileGuard` checks all three kinds of file five times a second, and a stop waits for a last check. `GuardedFolder` opens the history's and the audit log's files at the start.
Like the log, it compares their inodes and sets strangers aside. It writes nothing where a data folder was moved or mounted over.

## Test

`GuardedFolderTest`, `ArchiveFilesTest` and `JournalFilesTest`.

## Cost

Each journal of the audit log takes a file descriptor, and each lane has one more thread. A stop waits up to 20 s more while files are being put back.

## What is left

Bytes that are destroyed in place cannot be put back from an open file. The log is written again from memory, unless the server crashes first (`StorageLimitsTest`). The history and the audit log need a peer's copy.
