# `tessera audit` hid damaged records, and failed on an unreadable file

## How it showed

A record that was damaged on every server was left out without a word. A file that became unreadable made every page wait for ever.

The project's documents admitted it, and a review of them listed it as a bug.

## Cause

A page skipped damaged lines, and its read was retried like a write.

## Fix

A page skips what it cannot read, and lists the bytes that it covers as sound or not. The command reports those that no server has sound.

## Cost

A page has a further field, `spans`.

## Test

`ReplicatedAuditLogTest.theLogIsReadDespiteAnUnreadableFile`, `aPageSaysWhichPartOfAJournalIsDamaged` and `AuditCoverageTest`.
