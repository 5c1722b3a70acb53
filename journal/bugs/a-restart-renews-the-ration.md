# A restart renewed each subject's ration of audit records

## How it showed

A narrow token could add 4 MiB of records after each restart.

The project's documents admitted it, and a review of them listed it as a bug.

## Cause

The rations were kept only in memory.

## Fix

A start charges each subject with its requests of the last four hours that had no effect, as the journals show them (`EarlierSpending`).

## Cost

A start reads the audit log a second time, in the background.

## Test

`ReplicatedAuditLogTest.aRestartDoesNotRenewARation`.
