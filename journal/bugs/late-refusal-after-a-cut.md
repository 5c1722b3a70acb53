# An edit on a minority side was `unknown` and not `refused`, just over 2 s after the cut

## How it showed

In simulator seed 45023530, a move was sent 2,014 ms after a partition, on a side that lacked the majority of one of its boards. It was answered `unknown`, where P51 demands `refused`. The same happened at `77439475`.

Found by the random simulator.

## Cause

That side had two of the decider's three servers, but one of them had an empty disk, so they could make no view. A replica that reached a majority counted as changing its view for 1.2 s, and took edits meanwhile, whether or not that majority was a quorum.
Those 1.2 s begin when it suspects the others. After false suspicions that takes up to 1.5 s, so it could take edits for 2.7 s after a cut.

## Fix

A replica that suspects a member, and whose other members meet no quorum rule, counts as stalled 300 ms after it stopped working (`ReplicaAvailability`). That is at most 1.85 s after the cut.
The delay lets the statuses of members that have just been flushed arrive.

The rule only makes a replica refuse sooner. It takes no part in a view change, and the replica serves again as soon as it is in a view.

## Test

`PartitionTest.aSideWithoutAQuorumRefusesWithinTwoSecondsThoughItNoticesTheCutLate`, with a member that has restarted and with one that was wiped.

## Cost

If a member fails just after another has restarted, and is back within 1.2 s, edits that used to wait for it may now be refused, and are sent again.

## The attempt to break it

A tester ran rolling restarts, a pause, a drain, a removal, a wipe and a failover under about 20,000 edits on real servers. None was refused, and no watcher was told of a stall. Slow disks were not tried.
