# Replaced backups piled up while the servers cut their history

## How it showed

The author of [the rule that keeps them](backup-destroys-the-last-copy.md) foresaw it, and a tester of fixes showed it on real servers. Fourteen backups left ten files of about 27 MB each, for 70 MB of edits.

## Cause

Each replaced file was compared with the newest alone, and each had a few edits that the newest lacked.

## Fix

The files are judged oldest first, and an edit also counts as saved if the last older file that stays has it. No file relies on a later replaced one, so no two excuse each other. The same run leaves three files.

## Test

`ReplacedBackupsTest.ofBackupsWhoseHistoriesOverlapOnlyEnoughStayToHoldEachEdit`.

## Cost, and what is left

One whole file still stays, until its edits expire, for each time that the shortest history has turned over. Fewer would destroy a last copy.
