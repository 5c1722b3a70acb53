# An old backup command wrote a file that could not be restored

## How it showed

An independent test of upgrades found it. The command of `6a7a74d` reported success against later servers, and `restore` called the file damaged.

## Cause

The watermarks in a board's mark had gained a marker, which that command misread and saved in part.

## Fix

Servers give no mark to a command that names no cluster. That is all that tells such a command apart, and every command since format 10 names one. Later additions are new kinds of request, which an old command never sends.

## Test

`BackupRoutingTest.aCommandThatWouldMisreadAMarkGetsNone`.

## Cost

The command of `c04ea8f6` is refused too, although its backups were sound. Files that were already spoilt stay unreadable.
