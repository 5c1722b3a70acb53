# Members that had met a later choice refused clients for good, and `vouch` was refused

## How it showed

One disk of [a later choice](lost-server-rolls-the-cluster-back.md) stopped a board, and was then wiped. The board grew onto that server, whose new replica served clients.
The old member stayed stalled. `status` showed no trouble, and `vouch` was refused because a replica worked. A member that restarted after the disk was gone did the same.

Found by a reviewer who tried to break [an earlier fix](lost-server-rolls-the-cluster-back.md#the-attempt-to-break-it).

## Cause

Only the later copy told the members that they were outranked, and they kept that in memory. One that came later was never told, so it also confirmed the edits that the stop is meant to prevent.

## Fix

A replica that is outranked tells its peers once a second (`Stance`). The whole board therefore waits, `status` lists it and says what to run, and one `vouch` lets every member go on.
The board does not go on by itself when the later copy is wiped or removed, because other servers of that side may still have its edits.

## Test

`SoleSurvivorTest.oneVouchLetsTheEarlierChoiceGoOnAfterTheLoneReplicaOfTheLaterWasWiped` and `aMemberThatRestartsAfterTheLoneReplicaIsGoneWaitsWithTheOthersForOneVouch`.

## Cost

A new kind of `Stance` (wire 6). A member that restarts or joins may serve for up to a second before it is told. If all members restart together after the later copy is gone, they forget it and go on.
