# The audit log lacked a cut of the retention, and the end of a change of labels

## How it showed

The restore's request for a retention cut a working board's from 3,650 days to 1 without a record. A change of labels that first removed 64 absent ones did not name the one that it really removed.

Found by an independent test of rights and quotas.

## Cause

`AdminAction.of` had no case for that request, and details were cut silently at 4,096 characters.

## Fix

The request is recorded. One request removes at most 64 labels, and the details have room for the longest change.

## Test

`ReplicatedAuditLogTest.aRestoresChangeOfARetentionIsAnActionButItsQuestionIsNot` and `theLongestChangeOfLabelsIsRecordedWhole`.
