What this entry leaves open is now [a stated assumption](../decisions/assumptions.md). The boards that an old seed makes now become kept copies, except in [one case](../decisions/assumptions.md#where-the-argument-did-not-hold), which has the only expected failure that is left.

# An old disk from when its server was alone forked the group

## How it showed

A cluster was founded on one seed, and grew to five servers. The seed came back with a copy of its disk from before that, and formed a view of the directory by itself.
It answered 404 while it was cut off. On a whole network it sometimes died of a broken invariant, because it had delivered a view that the group's order lacks.
In a program that used the group library, such a member lost the 101 messages that it delivered, and stayed stalled after the network had healed.

Found by a tester of the core, on real servers.

## Cause

A roster of one is a quorum by itself. Only [a sole survivor](old-disk-of-a-sole-survivor.md) waited for `vouch`, and only a forced roster told a replica that its delivered entries might be wrong.

## Fix

Only a sole member can change its roster. So one that hears of a later roster, which its log does not lead to, knows that it is an old copy (`Reconfiguration.bypassesSoleLog`).
It is then treated like a replica that was declared lost: its log is set aside, `status` reports that, and it rejoins empty.

## Test

`GrownGroupTest.anOldDiskFromWhenItsServerWasAloneIsSetAsideOnceItMeetsTheGroup`.

## Cost

None.

## What is left

Until it meets a member, or in Tessera any server whose mirror has the later roster, such a server works alone. Its disk is the same, byte for byte, as that of a group of one that has merely restarted, and it receives nothing different, so no rule can tell the two apart.
The only remedy would be that no group of one ever restarts without `vouch`, which would break the promise that a restart needs no operator (P11).
`GrownGroupTest.anOldDiskFromWhenItsServerWasAloneDeliversNothingNew` is expected to fail.

Boards have three servers or more, so in Tessera only the directory of a sole seed can be such a group. [A later fix](old-seed-gives-out-group-numbers-again.md) has narrowed the case to these:

- While it is cut off from every server that knows of the growth, the seed is ready and answers 404 for later boards. That also holds for the moment between its start and the first answer to its greetings, and until it is called if its disk lists no server that runs.
- If it is cut off together with servers that missed the growth, or with empty ones, it can make boards with them, and those confirm edits. After the heal these boards are 404, and `status` and backups lack them. Their replicas stay on disk.
  `OldSoleSeedTest.aBoardThatItMadeBesideServersThatMissedTheGrowthIsKept` is expected to fail.
- The directory may give such a board's group number to another. Neither is served under the other's name, but the groups are not kept apart if the other board already exists, or is later moved, on a server that has the stray replica. Drain and wipe those servers.
- Of the servers that followed the old disk, one that holds only an excerpt is not corrected until the directory's `seq` has overtaken its own.
- A mirror proves nothing if the directory never grew, or has since been through `accept-loss`. In the first case the old disk is a majority of the directory, which the promises exclude, and the seed may stop with the untrue message that its name was taken. In the second, only the directory's members can tell it.

## The attempt to break it

No sound directory was set aside, and no sound mirror dropped, in twelve growths with kills and pauses, a drain, a second cluster with the same secret, a restore and an upgrade, all on real servers.
