# A power loss during the founding of a library's group stopped it for good

## How it showed

A program multicast as soon as its application was opened. All three servers were killed while they founded 1,500 groups, and hundreds of those never worked after the restart. Nothing that had been delivered was lost.

Found by a tester who tried to break [the fix for `createGroup`](library-founds-a-grown-group-again.md), on separate processes.

## Cause

The coordinator logged its own message before any other member had been flushed. After the restart, one log had a message, which forbids a founding, and two were not intact, which forbids a recovery.

## Fix

No first message is ordered until a view is safe (`OrderedMulticast.isFounded`). No quorum rule has changed.

## Test

`GrownGroupTest.aPowerLossAtAnyMomentOfTheFoundingCostsOnlyTime`.

## Cost

A message that is sent before a group's first view takes one more round trip.

## The attempt to break it

The first version ordered the waiting message without asking for a sync, so a group of one delivered it up to 10 s late. `GrownGroupTest.aMessageThatWaitedForTheFoundingIsDeliveredAtOnce` shows that, and it is fixed.
