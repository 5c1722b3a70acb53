# `init` founded a second cluster on wiped seeds that had no pin

## How it showed

An independent test wiped the drained seeds of a working cluster behind a broken link, started them by the manual's command line, and ran `init`. They denied a board, confirmed an edit on a new board of its name, and were fenced after the heal.

## Cause

[The pin](../decisions/pinning-the-cluster.md) had no default place, because a stale one would refuse a rightful `init`. And when the two clusters met, one served without the other's edits.

## Fix

A seed without a pin file writes a note beside its data folder, or in its user's home (`SeedNote`). Three limits answer the earlier objection:

- It is written only once the cluster has a server besides the seeds. Otherwise a wipe of all seeds leaves nothing of the cluster.
- It holds only for the same folder, seeds and secret.
- It only refuses `init`. The server still joins any cluster, and takes any backup.

If a second cluster is founded anyway and has taken a change, [neither serves](../decisions/edits-on-both-sides.md).

## Test

`MistakenInitTest.seedsWithoutAPinRefuseItIfTheirClusterHasOtherServers`, `SeedNoteTest`, and `ReclaimedSeedsTest.neitherServesUntilTheFirstClusterHasAdoptedTheSecond`.

## Cost

To found a new cluster with the old secret and seeds, the operator deletes the file that the refusal names. A note that cannot be written costs only a warning.

## What is left

Seeds that all lose the note with their data look like a first day. No rule can tell the two apart, so that needs `--cluster`.
