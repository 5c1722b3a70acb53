# Repeating a finished restore failed after a purge

## How it showed

The manual's repeat of `restore --replace` exited with 1, and advised wiping the servers that had all edits since the restore.

Found by an independent test of the operator's tools.

## Cause

It tried to enter every board of the backup that the cluster lacked.

## Fix

Once the restore has ended, boards whose names the cluster has retired are passed over.

## Test

`SettingsInABackupTest.aRestoreThatHasEndedCanBeRepeatedAfterAPurge`.
