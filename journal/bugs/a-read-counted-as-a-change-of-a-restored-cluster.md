# One read of a restored cluster fenced the old one

## How it showed

A backup was restored with neither `--trial` nor `--replace`, and one board was read as of the present time. When the old cluster returned, both were fenced, although nothing had been changed.

Found by an independent test of the fix for reads of a board that was restored without history.

## Cause

A restored board counted as changed once its time had passed that of the restore. A read as of a time advances that time too.

## Fix

From format 14 on, a restored board's time counts only if it has also applied an edit since the restore. Such an edit may be from format 13, and then has no date. Every later change has one, and counts by that. Before an upgrade is finalized, the time alone still counts.

## Test

`SuccessionTest.soDoesAnyOtherChangeButNotTheRestoresOwnRetention`, with a read.
