# The audit log misplaced a deletion, and showed a forbidden purge under another name

## How it showed

A deletion was refused in an outage, and made again within a minute, after an undeletion. The log ended with the undeletion. A purge that was 403 was listed as `unknown`, by the local user and not by the token's subject.

Found by an independent test of rights and quotas.

## Cause

Equal requests share a record for a minute, and the row had the time of the first. The command's own record always named the local user, never got an outcome, and was matched with the server's only for admins.

## Fix

A row is the entry with the outcome, and has its time. The command's record names the token's subject, is matched for every token, and notes a 401 or 403 to its first attempt.

## Test

`AuditCommandTest` and `LabelsAndDeletionTest.aBoardIsLabelledDeletedBackedUpRestoredAndBroughtBack`.
