# An old backup job, or an old release's restore, dropped labels and deletions

## How it showed

The command of `7e778559` wrote a backup of a format 13 cluster without labels, deletions and past states, and called it whole. That release also restored a newer backup, and its deleted boards took edits again.

Found by an independent test of the operator's tools.

## Cause

Servers turned away commands by one parameter that a particular release lacks, and nobody added the next. The file's version ignored the marks, which lie in trailing fields that old readers skip.

## Fix

The command names its newest format, and a cluster with a later one refuses it. That needs no change at the next release. A file with traced boards has version 13, and `restore` refuses servers that are older. A backup also fails if it cannot learn the servers' addresses, where it used to save none, so that a restore fenced nobody.

## Test

`BackupRoutingTest.norOneThatIsOlderThanTheClustersFormat`, and `SettingsInABackupTest.neitherAReleaseNorServersThatWouldDropTheMarksTakeTheBackup` and `aBackupThatCannotLearnTheServersAddressesFails`.

## Cost

A backup job must be upgraded before the upgrade is finalized. That includes the one of `8cc89249`, which can [save a deletion without its move](backup-has-a-deletion-without-its-move.md).
