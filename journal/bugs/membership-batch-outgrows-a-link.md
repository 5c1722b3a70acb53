# A batch of membership messages could be too large for a link

## How it showed

The statuses of 256 groups that were each changing a roster of 31 servers with long names took 1.1 MiB. A link takes at most 1 MiB, and stops the server at a larger message. Boards have at most nine replicas, so it took a program that uses the group library.

Found by a tester, by reading the code.

## Cause

`MembershipBatcher` limited the number of groups in a batch, but not its size.

## Fix

A batch takes no further group once its messages have 512 KiB without interning. The rest stay queued, and are built when the next batch is.

## Test

`MembershipBatcherTest`.

## Cost

Speed: each membership message is encoded once more, to measure it. That was not timed. Edits are not affected.

## The attempt to break it

A tester read the change, and found no fault in it. It was not tried on real servers.
