# An action started with its audit record on one disk

## How it showed

A server whose peers were silent started any action, and a deletion or a backup did so after a second in any case. The record was lost with that disk.

The project's documents admitted it, and a review of them listed it as a bug.

## Cause

Silent peers were taken for absent ones.

## Fix

One disk is enough only for a server that is the whole directory or knows no other, for the commands that rescue a server without peers or delete its own kept copy, and for a deletion or a backup while a disk is full.

Those exceptions cannot go. A sole survivor has no second disk, and a deletion is how full disks are freed.

## Cost

A server that suspects all its peers refuses other actions as `no_majority`.

## Test

`ReplicatedAuditLogTest.theRecordOfAnActionThatStartedOutlivesAnyOneDisk`.
