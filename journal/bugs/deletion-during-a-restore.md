# A deletion during a restore kept the restore from ever ending

## How it showed

A board could be deleted while a restore was unfinished. Every further run of the restore then failed, and the cluster took no new board and no backup.

Found by a tester of the operator's tools, by reading the code.

## Cause

The deletion closed the board or retired its name, and the restore must load every board of the backup.

## Fix

A deletion is refused until the restore has ended, as a creation is.

## Test

`NamesAfterARestoreTest.aBoardCannotBeDeletedUntilTheRestoreHasEnded`.

## Cost

An operator who does not want one of the boards must restore it first.

## The attempt to break it

Real servers refused a deletion during a restore.
