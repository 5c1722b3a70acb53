# One stuck board stopped the backup of all others

## How it showed

No backup could be made while any board had no majority, was in doubt, or could not be rebuilt.

The project's documents admitted it, and a review of them listed it as a bug.

## Cause

The first failure ended the command.

## Fix

Such a board is listed as missing, and the others go to `FILE.incomplete` with exit status 3. The last whole backup is not replaced, and a restore must be told to accept the file.

## Cost

A move between a saved and a missing board is in the file by half, as with a deleted board.

## Test

`SpoiltBoardTest`, and `BackupRestoreTest.aStalledBoardLeavesTheLastWholeBackupAndTheOthersAreSavedBesideIt`.
