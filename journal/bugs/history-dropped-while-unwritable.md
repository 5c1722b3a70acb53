# Servers that could write no history went on confirming edits

## How it showed

With `noexec` mounts, without free inodes, or without free descriptors, servers confirmed edits for which no replica kept a history: 2,399 of 3,000 in one run.

Found by an independent test of the history, on real servers.

## Cause

A failing archive was exempt from the check of its backlog. The compression library was loaded only at its first use.

## Fix

A failing archive holds back the log once a pack's worth of edits waits, and the refusal names the history. `tessera_log_disk_full` is 1 then, so that the alert for a full disk fires. The library is loaded at the start, if need be from the folder of the server's code. A server that cannot load it, or may not write its `archive` folder, does not start.

## Cost

A fault that a majority's archives share stops edits until it is put right.

## Test

`UnwritableHistoryTest.aMajorityThatCannotArchiveRefusesEditsAndLosesNoneInACrash` and `ArchiveRoomTest.aLackOfInodesCostsNoEntry`. The `noexec` case needs mounts, and was run only on real servers.
