# An old disk from when its server was alone forked the group

## How it showed

A cluster was founded on one seed, and grew to five servers. The seed came back with a copy of its disk from before that, and formed a view of the directory by itself.
It answered 404 while it was cut off. On a whole network it sometimes died of a broken invariant, because it had delivered a view that the group's order lacks.
In a program that used the group library, such a member lost the 101 messages that it delivered, and stayed stalled after the network had healed.

Found by a tester of the core, on real servers.

## Cause

A roster of one is a quorum by itself. Only [a sole survivor](bug-old-disk-of-a-sole-survivor.md) waited for `vouch`, and only a forced roster told a replica that its delivered entries might be wrong.

## Fix

Only a sole member can change its roster. So one that hears of a later roster, which its log does not lead to, knows that it is an old copy (`Reconfiguration.bypassesSoleLog`).
It is then treated like a replica that was declared lost: its log is set aside, `status` reports that, and it rejoins empty.

## Test

`GrownGroupTest.anOldDiskFromWhenItsServerWasAloneIsSetAsideOnceItMeetsTheGroup`.

## Cost

None.

## What is left

Until it hears another member, such a server works alone. Its disk is the same, byte for byte, as that of a group of one that has merely restarted, and it receives nothing in either case, so no rule can tell the two apart.
The only remedy would be that no group of one ever restarts without `vouch`, which would break the promise that a restart needs no operator (P11).
`GrownGroupTest.anOldDiskFromWhenItsServerWasAloneDeliversNothingNew` is expected to fail. Boards have three servers or more, so in Tessera this concerns only the directory of a sole seed.
