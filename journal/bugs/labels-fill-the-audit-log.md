# A token that may write one board filled three disks with audit records

## How it showed

8,247 changes of labels put 358 MiB on each of three disks in 48 s, and other users' edits were then refused.

Found by an independent test of rights and quotas.

## Cause

The ration was refunded for every success. That was sound while the only such action was making a board. Labels, deletions and undeletions succeed any number of times, whether or not they change anything.

## Fix

Only the first success of each kind on each board is refunded, and at most 2 KiB of a change of labels. Refunding only real changes was rejected, since labels can alternate. Refunding nothing was rejected, since a job could then not label 20,000 boards.

## Test

`ReplicatedAuditLogTest.soAreItsChangesOfOneBoardAgainAndAgain`.

## Cost

A job without an admin's token that changes the same boards' labels over about 10,000 times at one server is refused as `overloaded` for a while.
