# A backup during a restore held no boards

## How it showed

A backup that ran while `restore` was waiting for its servers succeeded, with no board. A scheduled backup could so replace the very file that was being restored, and an interrupted restore could then never be completed.

Found by a reviewer who tried to break [an earlier fix](restore-says-boards-are-gone.md#the-attempt-to-break-it).

## Cause

The list of boards did not say that more were to come.

## Fix

The list says whether a restore is under way, and the backup then fails before it replaces anything.

## Test

`WhichClusterTest.noBackupIsMadeDuringARestore`.

## Cost

One more flag on the wire.
