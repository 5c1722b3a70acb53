# History files that were deleted while the log was being recovered were lost

## How it showed

An independent test's script deletes the history's files as soon as three restarted servers answer `/healthz`. It had passed after [the first fix](history-files-not-put-back.md), and then failed on a busy machine.

## Cause

A server answers clients before it has recovered its log, and opened the history's files only afterwards.

## Fix

`ArchiveDisk` opens the files of all lanes before the server listens. The audit log had the same window, and `AuditDisk` closes it in the same way.

## Tests

`ArchiveFilesTest.aFileThatIsDeletedWhileTheLogIsRecoveredIsPutBack` covers the holding of the files. `CleanUpJobTest.filesThatAreDeletedBeforeTheLogIsRecoveredArePutBack` holds a real server before its recovery, and deletes a file of the audit log. It fails without the fix.

## Cost

A server listens a little later.
