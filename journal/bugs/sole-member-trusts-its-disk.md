# A sole member trusted its disk after a reboot

## How it showed

It was a known issue, which an independent test had shown on real servers. A cluster's only seed rebooted onto a disk from when it was alone. It was ready, answered 404 for later boards, and made boards of its own.
About once in 3,500 times one of those had a real board's group number, and edits were lost unreported. A library group's first member likewise delivered messages alone.

## Cause

A roster of one is a quorum by itself. It waited only if its boot mark showed the disk to be old, and a reboot erases that mark.

## Fix

A sole member now waits for `vouch` unless the mark shows its disk to be current (`HardState.awaitsOperator`). No less will do: a cut-off server on an old disk has the same bytes, and gets the same datagrams, as one whose group never grew.
An old disk thus gives out no group number. [The random skip](../decisions/sole-seed-skips-group-numbers.md) stays, as a second defence against a false `vouch`.

So that a cluster seldom needs that command, its directory grows to three members as soon as it has three servers (`SoleSeedGrowth`). Only the founding process does that. After a false `vouch`, a directory that grew by itself would use the real one's epochs and group numbers.
A seed that reboots before it knows of its own founding can take no command, so `init` counts as the `vouch` there.

## Test

`SoleSeedProofTest` and `GrownGroupTest.anOldDiskFromWhenItsServerWasAloneDeliversNothingNew`. `OldSoleSeedTest` now begins each story with a false `vouch`.

## Cost

A directory or a library group with one member needs an operator after a reboot, a move, or any restart without `/dev/shm`. A false `vouch` can do all that the reboot did.
