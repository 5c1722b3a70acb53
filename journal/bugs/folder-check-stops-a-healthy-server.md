# The check of the data folder could stop a healthy server

## How it showed

A test that ran the periodic check beside the deletion of segments failed at once: "is no longer the file that this server opened". On a server the two must meet within microseconds, so a large, busy fleet would have lost a server now and then.

Found by a reviewer who tried to break [an earlier fix](folder-replaced-under-a-server.md#the-attempt-to-break-it).

## Cause

[The check](folder-replaced-under-a-server.md) had moved to a thread of its own. It could pick a segment, which the log then deleted before the check looked at it.

## Fix

`OpenFileIdentities` checks a file only while it is still open, under a lock that the deletion takes too. Writes do not take that lock.

## Test

`ReplacedFolderTest.aFileThatTheServerItselfDeletesIsNotMissed`.

## Cost

None.
