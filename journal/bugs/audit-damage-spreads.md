# One bad bit spread to every copy of the audit log

## How it showed

A bit flipped in one running server's journal, and the other two disks were then replaced in turn. They copied the damage. After a restart, `tessera audit` lacked that record and all later ones of the journal.

Found by an independent test of the operator's tools.

## Cause

Checksums were acted on only at a start, which cut a journal at its first bad line, whether or not a peer had the rest.
Reading the code also showed that a journal or a reserve that could not be read at the start stayed absent for the whole run, and that such a reserve could be overwritten.

## Fix

Lines are checked before they are sent. A server that finds damage asks its peers for the journal from that line on, and overwrites it in place. It cuts off only an unfinished last line.
Unreadable files are tried again every 30 s and whenever the log is read, and the reserve keeps whatever could not be judged.

## Test

`ReplicatedAuditLogTest.damageUnderARunningServerIsMendedAndNotPassedOn` and `aLineThatIsDamagedEverywhereHidesNoLaterOne`, and `JournalFilesTest`.

## What is left

If the same line is damaged in every copy, a new disk gets only the lines before it. `tessera audit` does not say that a line is damaged, or a journal unreadable, on all servers; their logs do.
