# A quota of retention stopped a restore halfway

## How it showed

A board had a longer retention than a later quota. Its restore failed each time, and left it with seven days.

Found by an independent test of the operator's tools.

## Cause

The restore's request became an ordinary change of the retention before the quotas were checked.

## Fix

The quotas are checked where a client's request enters, before that conversion.

## Test

`SettingsInABackupTest.aQuotaLeavesARestoredBoardItsRetention`.
