# Emptied files of the history and the audit log went unnoticed

## How it showed

By reading. A server went on telling its peers that it had an audit file which another program had emptied, and found an emptied file of the history only at its hourly check. A job that reached the servers one after another could so take every copy.

Found by a review of the guard of open files.

## Cause

The guard compared only each file's identity.

## Fix

`GuardedFolder` also tells its owner of a file that has become shorter. The audit log counts the rest of that journal as damaged, so peers send it again. The archive begins a new check of all its files.

## Cost

Another question for the size of each file, five times a second.

## Test

`GuardedFolderTest`, `JournalFilesTest` and `ArchiveFilesTest`.

## What is left

If all copies are emptied at once, nothing has their content any more.
