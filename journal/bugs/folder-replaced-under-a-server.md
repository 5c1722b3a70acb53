A server whose files are deleted or replaced no longer stops: see [emptied log files](emptied-log-files.md).

# A server went on confirming edits into a folder that had been replaced under it

## How it showed

Servers started a moment before their volumes were mounted, and took the bare mount points for new disks. The volumes then hid those folders, and the
servers went on writing to the hidden files. Every check was healthy. After the next restart, confirmed edits were gone.

Found by the review of `c04ea8f6`.

## Cause

`SegmentFiles` writes through channels that it opened earlier, while creation, deletion and the next start go by path. Nothing checked that both still meant the same files.

## Fix

`OpenFileIdentities` remembers the device and inode of the lock and of each segment. A write counts as synced only if its path still leads to the
same file after the sync. A segment is created or deleted only in the locked folder, and all files are checked twice a second, so that an idle
server notices too. On a mismatch the server stops, as after a failed sync. That also covers a folder that is moved, emptied or lazily unmounted.

A server that then starts on its former folder has an old disk. Since each admission of a new copy is logged, a member that saw the other folder does not count that disk.

## Test

`ReplacedFolderTest`, and `FormerFolderTest` for two servers that return to their former folders together.

## Cost

One `stat` after each sync, and one for each segment twice a second. It was not measured.

A file that is overwritten in place keeps its inode, and is not noticed by this check.

## The attempt to break it

Real servers ran under load on a symbolic link, a bind mount and an overlay, also with the log in its lower layer. Their folders were copied, hard-linked, archived, remounted and linked anew, and none stopped.
The periodic check [raced with the deletion of segments](folder-check-stops-a-healthy-server.md); that is fixed.
