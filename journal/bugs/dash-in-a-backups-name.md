# A dash in a backup's name hid the report

## How it showed

An independent test of piped backups found it before a release. `tessera backup 'a - b' --json` printed its report on the standard error.

## Cause

The launcher looked for `-` in the arguments after joining them with spaces.

## Fix

It compares each argument by itself.

## Test

`BackupRestoreTest.aBackupOnTheStandardOutputHasNothingElseInIt`.

## Cost

None.
