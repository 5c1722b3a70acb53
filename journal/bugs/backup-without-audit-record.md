# A `--backup` token copied boards without an audit record

## How it showed

A client listed the boards from `"!"` on, and copied them. The audit log had no row.

Found by the review of `c04ea8f6`.

## Cause

Only a listing from the empty name was recorded.

## Fix

Every request that lists or reads boards for a backup is recorded first. A subject's requests to one server share a record for a minute, so they cannot fill the disks either. More servers now write journals, so a page of `GET /v1/audit` spans several, and a short log is still one page.

## Test

`AuditedRoutesTest.aBackupTokenCopiesNoBoardWithoutARecordAndItsRecordsAreRationed` and `ReplicatedAuditLogTest.allOfABackupsRequestsInAMinuteShareOneRecord`.

## Cost

A backup has a row for each minute and each server that it reads from, and waits for a sync as often.
