# A copy on a cloned machine took a `vouch`

## How it showed

A review of the assumptions found it by reading. If two machines shared their host name and `/etc/machine-id`, a server on a copy of the other's disk took a `vouch`. The original could then go on beside a member that had been cut off, and the board forked. Only a sentence in the guide stood against that.

## Cause

A replica takes a `vouch` only in the place where it was last proven. That place was a hash of those two names and the folder's path, all of which a careless clone keeps.

## Fix

From format 12 on, the place also covers what a copy does not keep (`FolderPlace`): the folder's inode, and the built-in address of the first network card. A place that was logged in the earlier form counts until the replica's next flush.

The advertised address and the firmware's id were rejected. Both change when a container follows its volume to another machine after a loss of power, which is when a `vouch` is needed.

## Cost

A folder that was put back from a copy of its files, or whose machine got another network card, takes no `vouch` after a reboot. Beside a dead server it needs `accept-loss`, unless it was stopped cleanly.

## What is left

A container with the same host name and path, on a copy of the volume's blocks, sees exactly what it would see on the volume itself. The same goes for a clone that keeps the card's address, and for a copy of the files between the roots of two such volumes, since those have equal inodes. No rule on that server can tell them apart.

## Tests

`FolderPlaceTest`, `MappedBootMarkTest.aCopyUnderTheSamePathHasAnotherPlace` and `HardStateTest`. `VOUCH_ANYWHERE` in `inherited-proof.pml` shows the loss.
