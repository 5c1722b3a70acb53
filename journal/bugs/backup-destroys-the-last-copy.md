# A backup destroyed the file that had the last copy

## How it showed

A tester on real servers found three ways in which a scheduled `backup FILE` exited with 0 and destroyed what only `FILE` had.

- The cluster had lost its history, or had been restored `--without-history`.
- A board was written off.
- The backup passed over readable edits between a gap and a later jump of `seq`.

A second `restore`, after one without the history, also claimed to have loaded it.

## Cause

The replaced file was dropped when the new backup had all that *the cluster* could give. That says nothing about what the file had.
The search for a gap's end took doubling steps, and so could step over any stretch of edits. The restore took "already open" for "loaded".

## Fix

- Every replaced backup first gets a second name. `BackupCoverage` then compares the two files, board by board and edit by edit, and only a redundant one is deleted. Each later backup judges it again.
- A 410 says where its gap ends, and the forwarder returns the earliest end that any replica names. The search remains for when a replica is silent, and its result never counts as whole.
- A restore that finds a board open reads the backup's last edit from it.

We do not rely on the servers to tell lost edits from expired ones, because a cluster that was restored without its history does not know of any loss.
Nor do we list a written-off board as missing, because `FILE` would then grow stale for all other boards.

## Tests

`ReplacedBackupsTest`, and in `RestoredHistoryTest`, `aFewEditsBetweenAGapAndAJumpOrAnotherGapAreSaved` and `aRepeatedRestoreClaimsOnlyTheHistoryThatWasLoaded`.

## Cost

A backup reads its file once more, and each file that it has replaced. Those take room while they stay: if the servers cut their history for lack of room, [enough files stay](replaced-backups-pile-up.md) to hold each edit until it expires.
A file of another cluster, or with a kept copy that is gone, stays until the operator deletes it.

## What is left

A restore ends by reading each history's first and last edit, so it cannot report what small disks cut later.
This rule saw a loss only in the history, so [it has been replaced](../decisions/deleting-backups.md).
