# A piped backup succeeded, and could not be restored

## How it showed

An independent test of the operator's tools ran `tessera backup -` with an app that logs one line, and with `-Xlog:gc`. The command exited with 0, and `restore` refused what it had written.

## Cause

The backup shared the standard output with the log, the apps and the JVM. Only the final report was sent elsewhere.

## Fix

The launcher gives the backup that stream under another descriptor, and points the standard output at the standard error. Redirecting within Java would not have covered the JVM's own output.
Every command but `server` and `dev` now logs on the standard error, so that no log line spoils its JSON.
A tester later found the same in `salvage --out -`, which now gets that descriptor too, as `AcceptLossTest` checks.

## Test

`BackupRestoreTest.aBackupOnTheStandardOutputHasNothingElseInIt`, which now has the JVM print.

## Cost

None.
