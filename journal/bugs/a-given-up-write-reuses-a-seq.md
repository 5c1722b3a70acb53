# After `give-up-last-write`, a version with its era matched another edit

## How it showed

A booking was confirmed at `seq` 21, and lost with the last write, as the manual warned. A colleague's booking then got `seq` 21 in the same era. The first author's `cancel`, with its `ifVersion` and `era`, removed the colleague's ship.

Found by an independent test of suspected losses on real servers.

## Cause

The replica was taken back from its image as intact, and voted in its old era.

## Fix

It now counts in no quorum, and a board that needs it [goes on in a new era](../decisions/given-up-writes.md).

## Test

`UnreadableLastWriteTest.aBoardThatNeedsAReplicaWithoutItsLastWriteGoesOnInANewEra`, and the tests beside it. The random fault `ABANDONED_WRITES` now begins eras amid other faults.
