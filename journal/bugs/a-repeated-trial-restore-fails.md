# The remedy `restore --trial` worked, but failed after two minutes

## How it showed

A restored cluster and its source were both fenced. Repeating the command with `--trial` let the old one serve at once. The command then waited for two minutes, and exited with 1.

Found by an independent test of the rule that no rank hides edits.

## Cause

It went on to restore, in a cluster that a trial leaves fenced.

## Fix

A fenced cluster whose restore has ended says so when it is declared a trial. The command reports that, and exits with 0. A restore that is unfinished still fails.

## Test

`BackupRestoreTest.repeatingARestoreAsATrialLetsTheOldClusterServeAgain`.
