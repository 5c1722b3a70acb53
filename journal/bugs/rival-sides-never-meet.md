# Two sides of a cluster went on for good on a whole network

## How it showed

One side of a cluster went on by `accept-loss` and grew, and so did the other. With every server up and connected again, the same board answered with two states, and both confirmed edits.
If the two sides of the directory had reached the same era, a server also stopped with "another server has taken the name".

Found by a reviewer who tried to break [an earlier fix](lost-server-rolls-the-cluster-back.md#the-attempt-to-break-it).

## Cause

Two chains of rosters are compared only when their replicas speak. Once no server is on a roster of both, they have no reason to, and each directory lists the other's servers as down.
Within one era, epochs and `seq`s of the two sides were also compared as if they were of one order.

## Fix

A directory that has been through an accepted loss sends its roster to the servers that it lists as down (`RivalSearch`). The directory that prevails then brings each board's sides together, now also at equal epochs.
A replica does not yield to a chain of its own era. It tells that chain's servers, which move to a new era first. A statement about who holds a name says which side it comes from.

## Test

`SoleSurvivorTest.twoSidesThatShareNoServerMeetOnAWholeNetwork` and `twoSidesInOneEraMeet`.

## Cost

After a loss of the directory, its sequencer keeps greeting the servers that are down. A field of the hello is wider (wire 5).

## The attempt to break it

[Random runs with rival sides](../../testing/sim/README.md#rival-sides) require that the sides have met 20 s after the network is whole. They found that two sides of a board [waited for the directory](sides-wait-for-the-directory.md),
and that [a mirror could stay behind for good](mirror-keeps-a-dead-source.md) after its side had given way. In none did two working sides of the directory fail to meet.
