# The previous release could not restore its own command's backup

## How it showed

An independent test of [kept copies in backups](backup-leaves-out-kept-copies.md) found it before a release. The command of `4ee577bd` backed up newer servers that had a kept copy. That release's restore of the file stopped half way, with no board open.

## Cause

Servers listed their kept copies to every command, also while the upgrade could be rolled back. The old command saves a copy under a name that no board may have.

## Fix

The present command says that it knows of copies, and others get none until the upgrade is finalized. After that they do, since the cluster's own release restores such a file. Listing copies to no command before the upgrade is finalized would have been simpler, but would have left them without any backup.

## Test

`KeptCopySafetyTest.anOldCommandGetsNoCopyWhileTheClusterMayGoBackToItsRelease`, and `BackupRoutingTest`.

## Cost

Until then an old command's backup lacks the kept copies, as it did in its own release.
