# The audit log called a deletion that happened invalid

## How it showed

A `DELETE` timed out, took effect, and was sent again. The log's only row said `no_such_board`.

Found by the review of `c04ea8f6`.

## Cause

Retries share one entry, which got the outcome of the last of them.

## Fix

An attempt without effect gives the entry its outcome only if no other attempt has timed out or is under way. After a timeout the entry stays `unknown`, and the retry gets an entry of its own. The same holds for `exists`.

## Test

`ReplicatedAuditLogTest.aRetryThatFindsNothingToDoIsNotTheOutcomeOfAnAttemptThatTimedOut` and `norIsItTheOutcomeOfAnAttemptThatIsStillUnderWay`.

## Cost

None.
