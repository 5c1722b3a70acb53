# After a restore, the request that had made a board was a conflict

## How it showed

A program repeats its `PUT` at each start. That was 409 after a restore, if the board had been resized or had lost its pins.

Found by an independent test of the operator's tools.

## Cause

A backup has one size and one list of pins for each board, and the restore recorded those as the original ones.

## Fix

When either changes, the digest of the board's `init` goes on with the original size and pins (`BoardSpec.placedAs`). That needs no new field in backups or in the directory. From format 14 the directory compares a request with those.

## Test

`SettingsInABackupTest.theRequestsThatMadeBoardsStillFitAfterAResizeAndWithoutTheirPins`.
