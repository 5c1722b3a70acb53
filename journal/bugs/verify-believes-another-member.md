# `verify` took one member's answer for another's

## How it showed

If the address of a dead server had gone to another member of the same cluster, `verify` compared that member's replicas with themselves, and reported that all replicas agree. `audit` likewise did not list the dead server as silent.

Found by a tester of the operator's tools, by reading the code.

## Cause

Both commands ask each server at its listed address, and [named only the cluster](verify-and-audit-believe-a-stranger.md).

## Fix

They also name the server, and any other refuses. The dead server then counts as one that did not answer.

## Test

`BackupRoutingTest.aServerDoesNotAnswerForAnotherWhoseAddressItHasTaken`.

## Cost

`/v1/replicas` and `/v1/audit` have one more optional parameter.

## The attempt to break it

A tester saw the test fail without the fix. After a real takeover of an address, `audit` named the dead server, which it had not done before.
