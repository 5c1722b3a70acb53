# An action took effect without an audit record

## How it showed

The disks were full, a board was deleted, and the servers restarted. No disk was lost, but the audit log had no row.

Who found it was not recorded: it was already a known limit when the review of `c04ea8f6` reproduced it.

## Cause

After a second any action went ahead with its record in memory. The log of edits is allocated in advance, so the action itself could be written.

## Fix

Each server allocates `audit.reserve` in advance, and writes there whatever a journal's file will not take. It is moved to the journals once there is room, also after a restart. Half of it is kept for deletions, backups and rescues. An action whose record is not durable is now refused. A deletion, a backup, `vouch` and `accept-loss` need one disk.

## Test

`ReplicatedAuditLogTest.anActionOnFullDisksIsRecordedThoughEveryServerRestarts`, `noActionStartsIfNoDiskTakesItsEntry` and `otherActionsLeaveRoomInTheReserveForDeletions`.

## Cost

There is a new file of 1 MiB in each data folder. Actions are refused while the audit log's disks are stalled. If no server can write even to its reserve, as on a full file system that copies on write, a deletion or a rescue is refused until a few kilobytes are freed on one of them.

## What is left

A record that only one disk took is lost with that disk, until it has been copied. That is outside the assumption of P101.

## The attempt to break it

Every way in which a record can fail to become durable was read for lasting refusals. [One unreadable journal](unreadable-audit-journal.md) caused them.

A real sole survivor with a full disk was sent requests to make boards from 200 connections for 20 s, and then `accept-loss`. The reserve took the record, and both boards went on.
