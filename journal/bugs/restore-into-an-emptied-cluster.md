# A restore left a cluster whose boards were all deleted unable to make any

## How it showed

A cluster was backed up, all of its boards were deleted, and the backup was restored into it. The restore stopped, because a deleted board's name is never used again.
The cluster then refused every new board as "being restored", until its servers were wiped.

Found by a reader of the code, and confirmed on real servers.

## Cause

A cluster with no boards is marked as being restored before the backup is compared with it, and only a restore that succeeded removed the mark.

## Fix

Before it enters the first board, a restore checks the backup's names against the deleted ones. If one is among them, the command removes the mark, and says that nothing was restored.

## Test

`BackupRestoreTest.aClusterThatHasDeletedTheBackupsBoardsRefusesItAndWorksOn`.

## Cost

One more request for each 512 deleted names. The cluster makes no board for the seconds that the command takes. If the command is interrupted meanwhile, run it again.

## The attempt to break it

On real servers an emptied cluster refused the backup, and worked on.
