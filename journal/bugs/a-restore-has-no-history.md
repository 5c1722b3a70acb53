# A restored cluster had no history

## How it showed

Every edit from before the backup was answered with 410.

The project's documents admitted it, and a review of them listed it as a bug.

## Cause

A backup held only states.

## Fix

A backup saves each board's history, and a restore uploads it before it opens the board. [The design](../decisions/history-in-backups.md) has the options. The list of half moves is still not saved.

## Cost

A backup and a restore take time and room in proportion to the history, unless they are given `--without-history`.

## Test

`RestoredHistoryTest`, and `BackupRestoreTest` on real servers.
