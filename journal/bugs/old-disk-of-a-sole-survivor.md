# An old disk of a sole survivor forked the board

## How it showed

A board went on from one server, and grew to three again. That server then started from a copy of its disk from the time when it was alone, and heard no peer for a moment.
It confirmed an edit that the board never had, and afterwards never rejoined.

Found by the review of `c04ea8f6`.

## Cause

A roster of one meets the rule `WHOLE_ROSTER`, or `FORCED_RECONFIGURATION`, with a single report. Every other quorum has a second disk to contradict an old one.

## Fix

A roster of one that came from a forced reconfiguration proposes no view after a restart (`HardState.awaitsOperator`). It goes on when an operator vouches for it,
or catches up when a peer tells it a later roster.

The random simulator now also gives survivors old disks. That used to trip the checker of one order, because a survivor whose disk was wiped before the loss has old disks that hold the lost order, and replays it
while it recovers. The checker now treats such a disk like one that was declared lost: it may replay, and must never work. It could in fact keep its log, if it first heard of the forced roster,
which names its server. A replica now counts as lost if the group gets past that roster without its report (`HardState.learn`).

## Test

`SoleSurvivorTest.anOldDiskOfASoleSurvivorConfirmsNothingAndRejoins` and `aSoleSurvivorThatRestartsGoesOnOnceItIsVouchedFor`, and `ForcedReconfigurationTest.aSurvivorsOldDiskIsSetAsideThoughItFirstHearsOfTheForcedRosterThatNamesIt`.

## Cost

A sole survivor that restarts before its board has grown needs `vouch`. A group that was founded on one server, such as the directory of a single seed, still restarts by itself, and so must not get an old disk.

That includes a survivor that crashes just after the view that adds its first new member, before it has recorded that the view was installed. Both replicas then report `catching_up`, and wait for nobody.
Simulator seed 48414, and six of 100,000 fresh seeds, failed in that way: the simulated operator took the board to have grown, and gave no `vouch`. It now gives one if that is truthful, and they pass.
A second reader accepted that change, and noted that it would hide a fault by which no member records the growth.

## The attempt to break it

In [random stories](lost-server-rolls-the-cluster-back.md#the-attempt-to-break-it) with restarts of sole survivors, the wait for `vouch` steered the operator to [the wrong copy](rescue-chose-the-overruled-copy.md). They had no old disks.
