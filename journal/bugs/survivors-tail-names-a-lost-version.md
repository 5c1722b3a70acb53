# An edit at the end of a survivor's log named a lost version, and was applied

## How it showed

A sequencer was cut off and paused just after it had logged an edit. The others confirmed another edit of that call at the same `seq`. Its client sent an `ifVersion` from that edit to the former sequencer,
which logged it when it woke. After the loss of the others was accepted, the survivor applied both of its entries, and the version matched an edit that the client had never seen.

Found by a reviewer who tried to break [an earlier fix](version-means-two-things.md#the-attempt-to-break-it).

## Cause

[Versions are renewed at the jump](version-means-two-things.md), which comes after the survivor's last entries. Those entries may have been confirmed, so they must keep their outcomes.

## Fix

Such an entry is never logged. If an edit or a request for a vote names a version above the replica's `seq`, the replica first passes the barrier of a default read (`VersionBarrier`).
One that has been cut off cannot, and refuses. Any version that it has reached is that of a confirmed edit in its own order.

## Test

`SurvivorsTailTest.anEditThatReachesTheSurvivorHasNoEffectIfItNamesALostVersion` and `aPartThatNamesAVersionWhichTheSurvivorHasNotReachedIsNotHeld`.

## Cost

The replica that takes an edit of a berth plan parses it once more. If the replica is behind its client, or the version is made up, the edit takes one more round trip.
A user's app that keeps versions must override `App.latestVersionNamedIn`.

## The attempt to break it

On real servers, a paused and cut-off sequencer was sent a lost version in an amendment, a cancellation and both roles of a move. None was applied after `accept-loss`.
