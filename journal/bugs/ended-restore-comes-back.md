# A restore that had ended came back with a survivor of the directory

## How it showed

A member of the directory went down during a restore. Later the others were lost, and `accept-loss` went on from that member. The cluster then refused to make or delete boards and to take backups, because it was "being restored".

Found by a tester, by reading the code.

## Cause

The end of the restore was among the directory's lost edits. Servers offered it the boards, servers and deletions that their mirrors remembered, but not that.

## Fix

A server whose mirror was ahead of the survivor, and had seen the restore end, ends it again (`DirectoryRecovery`). It does so only while the directory's recovery is under way, and the recovery waits for it. No restore can begin in that time, so it cannot end a later one.

## Test

`DirectoryLossTest.aRestoreThatEndedWhileTheSurvivorWasDownStaysEnded`.

## Cost

None. No format has changed. If no mirror remembers the end, it is lost like any other edit that only the lost servers held, and the refusals say to run the restore again.

## The attempt to break it

A tester read the change, and found no fault in it. It was not tried on real servers.
