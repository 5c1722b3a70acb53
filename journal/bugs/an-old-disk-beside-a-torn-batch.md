# A random seed delivered a view where an edit had been

## How it showed

Seed 730007162 of 8cc89249. Two entries were synced by A and C alone. C got an old disk, the power failed everywhere, and only A's unfinished writes were made unreadable. A came back without eight entries, and the three members went on without the two.

## Cause

The unfinished write was a batch of A's segment, whose entries the front log had already made durable. Recovery counted them as lost all the same. With one old and one damaged disk of three, the board was beyond what the quorum rules allow. C could not remember that it was old, since the power failed before it had logged that.

## Fix

Such a batch is now [replayed from the front log](a-bad-sector-condemns-its-neighbours.md), if that has all of it.

The fault was wrong too. It assumed that a torn write holds nothing that was acknowledged. But the front log may have only the beginning of the batch, and nobody can tell whether the rest was synced, so the disk is rightly damaged. The fault now keeps away from old disks, as its sibling for synced writes always did.

## Test

`FrontDamageTest.anUnreadableTornBatchIsNoDamageIfTheFrontLogHasAllOfIt`.
