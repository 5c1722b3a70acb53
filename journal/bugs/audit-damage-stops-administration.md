# A damaged audit line stopped all administration

## How it showed

The audit files of three running servers were emptied, or had the same line damaged. Once somebody had read the log, every server refused to make a board.

Found by an independent test of the handling of failed reads.

## Cause

Since [damage is no longer passed on](audit-damage-spreads.md), a peer confirms a journal only up to its first damaged line. If the author had lost that line too, none of its later entries ever counted as copied.

## Fix

A server that has lost a part of its own journal which a peer needs begins a new journal. The attempts that were waiting are refused once. A journal's number means nothing to its readers, so no format changes.
Sending the damaged line instead would have spread it again, and keeping the whole journal in memory has no bound.

## Test

`ReplicatedAuditLogTest.aLineThatIsDamagedEverywhereStopsNoLaterAction`.
