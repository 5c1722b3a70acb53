# The backup before an upgrade could not roll it back

## How it showed

An operator installs the new build, backs up the old cluster, upgrades it, and wants to go back. The old build refused the file, because it needed "a later release".

## Cause

The header had the disk format of the command that wrote it. A backup's records have an encoding of their own, which changes far less often.

## Options

- **Write the cluster's format.** No released server says what that is, and those are the clusters that matter.
- **Refuse a cluster of another format.** That has the same difficulty, and would break a nightly job at each upgrade.
- **Write a constant, the format in which the encoding last changed.** That is 10, and so leaves the fault in place for a cluster of format 9.
- **Write the oldest format that can read these records.** This was chosen. A server hands over only what its own build can read, so the result is never newer than the cluster, and the cluster need not be asked.

## Fix

`ArchiveFormat` gives 9, or 10 if a user's app is saved as a replay log. The header is therefore written last, and the checksum takes one more pass over the draft.
Whoever changes the records, or their meaning, must add a case there. If that is forgotten, an old build still restores nothing wrong, since it checks each board's hash after every edit before it sends anything.

A cluster of format 7 or earlier has no id in `/v1/cluster`, and is refused with the advice to use its own release's command. One of format 8 does not know the request for retired names, so its backup fails.

## Test

`BackupFileTest.theHeaderHasTheOldestFormatThatCanReadTheRecords`. Real clusters of `77439475` and of `b7cd8d86` were backed up by this build, upgraded, wiped, and restored by their own builds.
