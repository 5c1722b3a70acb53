# A test of the restore failed on a starved machine

## How it showed

`BackupRestoreTest` failed once under heavy load: `init` printed that the cluster "was founded already".

Found by `./check`, on a machine that was busy with other work.

## Cause

The test took that sentence to mean that the refused restore of a damaged backup had founded the cluster. But `init` also prints it if its own first request has timed out while the founding went on.

## Fix

The test was wrong, and now reads the audit log. Its first record must be the operator's `init`, and not a restore's.

## Test

`BackupRestoreTest.aClusterIsCopiedUnderMovesAndACrashAndRestoredOntoAnother`.

## Cost

None.

## The attempt to break it

A second reader reproduced the sentence by dropping the first answer to `init`, and saw the new assertion fail when a restore's first request came before it.
