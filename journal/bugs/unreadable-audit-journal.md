# One unreadable journal of the audit log refused every later action

## How it showed

By reading, and then in the test below. If each server had a journal that it could not read, as after a power loss that left its last sector bad,
no board could be made or deleted any more, and the audit log could not be read.

Found by a reviewer who tried to break [an earlier fix](action-without-audit-record.md#the-attempt-to-break-it).

## Cause

`JournalFiles` checks every file before its first operation, and began again after any error. Actions are now refused unless their record is durable.

## Fix

A journal that cannot be checked is left out, with an error in the server's log. A peer that has it sends the same bytes again, which overwrite the file.

## Test

`ReplicatedAuditLogTest.aJournalThatNoServerCanReadDoesNotStopLaterActions`.

## Cost

If no server can read a journal, `tessera audit` lacks all of its entries. The file stays, and its sound lines are plain text.
