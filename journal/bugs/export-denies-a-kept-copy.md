# `backup export` denied a kept copy that the backup had

## How it showed

The name that `status` shows was answered with "the backup has no board".

Found by an independent test of the operator's tools.

## Cause

A kept copy is saved under the name that it will have as an ordinary board.

## Fix

`export` and `--without` translate the name.

## Test

`BackupManifestTest.aKeptCopyIsFoundUnderTheNameThatItHadInItsCluster`.
