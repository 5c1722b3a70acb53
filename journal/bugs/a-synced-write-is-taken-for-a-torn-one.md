# A flipped bit in a last write lost a confirmed edit, although the write was known to be synced

## How it showed

Beside a dead third, two busy servers were killed without a reboot, and a bit flipped in the last write of each one's front log. All three went on without a confirmed edit, and gave its `seq` to another.

Found by an independent test of the log on real servers.

## Cause

The boot mark showed that the write had been synced. That made the disk *old*, and the quorum rules count old disks as intact, on the assumption that a group has at most one. A segment's last batch had the same fault.

## Fix

A write of the front log that the mark names and the files lack is damage. And a replica whose disk is known to be old is not intact, whatever has made it so. No quorum rule has changed: such a replica counts like a damaged one, which the model already has.

The mark no longer names empty batches. Otherwise a flipped bit in a seal would stop boards that have lost nothing.

## Test

`FrontDamageTest.aFlippedBitInALastWriteThatIsKnownToBeSyncedIsDamage`, `UnreadableLastWriteTest.itAlsoWaitsIfAKillWasFollowedByAFlippedBitInThoseWrites` and `LineageTest.aDamagedSealMakesNoDiskOld`.

## Cost

If most of a board's folders are put back from copies without a reboot, it now waits for `accept-loss`. It used to go on, and reuse `seq`s.

## What cannot be fixed

After a loss of power, nothing on the machine says whether the last write was synced, and one that has rotted since looks torn. Counting each bad checksum there as damage would stop every busy board after every loss of power, until an operator gave the writes up. A second sync before each acknowledgement would settle it, at the price that the front log was built to save. The same holds for a full disk that loses its newest segment and its power, since it has no room for the copy of the marks. The promises count such a disk as an old one.
