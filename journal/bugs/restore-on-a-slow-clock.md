# A restore on a slow clock used numbers again

## How it showed

It was a stated assumption, which a review of the promises counted as a bug. Nobody reproduced it on real servers.

## Cause

Restored boards take their `seq` from the clock of the machine that runs the command, and nothing checked that clock. If it was behind that of an earlier restore, a `seq` could mean two edits.

## Fix

The command names its time, and the server refuses to begin if its own differs by over a minute. It now takes two wrong clocks, or two restores within about a minute.

## Test

`BackupRoutingTest.aRestoreOnAClockThatIsBehindFoundsNothing`.

## Cost

A server whose own clock is wrong refuses a sound restore.
