# A namesake joined the wrong cluster through the groups that it was offered

## How it showed

Two clusters shared a secret. The empty seeds s7 and s6 listed each other and, by mistake, one server of the other cluster. That cluster had an s6 of its own, which was down and shared a board or the directory with that server.
Both joined it, although it [admitted](bug-wrong-cluster-joined.md) neither at first. A namesake that was no seed took that cluster's id and replicas in the same way.

Found by a developer who tried to break the [rule about shared names](bug-replaced-seeds-wait-for-each-other.md#the-attempt-to-break-it) (`8708ebaa`), in simulated time. It was then reproduced on real servers, where both were ready and served the other cluster's board.

## Cause

Admission guarded only the mirror. As soon as the session began, the wrong seed sent its status for each group that it shared with an s6. The namesake opened those replicas,
and [saved the cluster's id with the first](wrong-name-wrong-folder.md). It then named that cluster to s7, most of whose seeds now agreed.

## Fix

While a server has no cluster id and its seeds are in doubt, a peer's status opens no replica (`JoinGate`). The exception is a peer whose cluster says that it lists this server's address, since that cluster would admit it anyway.
So a wiped server that keeps its address rejoins its groups as before, even if it gets no mirror.

A peer does not repeat its status. The server therefore remembers who offered which group, and asks again once it has a cluster or the doubt has ended (`PostponedGroups`).

This is safe because it only delays a status, and no quorum counts a server without a replica. Nothing is opened from what was remembered: the question goes only to a peer that still has a session, which one of another cluster has not.

## Test

`WhichClusterTest.aNamesakeDoesNotJoinAWrongSeedsClusterThroughItsGroups` fails without the gate, and `aReplacementThatHadToBeAdmittedTakesUpItsBoards` fails without the second question.
With the fix, both servers are refused in the reproduction on real servers too.

## Cost

An empty server at a new address, most of whose seeds are silent or empty, rejoins its groups only after a seed has admitted it and it has a mirror. If its list is refused, it stays out of them until that is corrected.
No format or message changes.

## What is left

The doubt needs a session with a seed or with a server that invites this one. Without any, a server still takes replicas from the cluster that its one answering seed has named, as a wiped server must (`ClusterIdTest`).
A wrong cluster does not know a namesake's address, so it has no way to offer them except through that seed. This is argued and not tested, and so is the rule that only the offering cluster's own claim opens the gate.

## The attempt to break it

A tester found a cost on real servers. A seed that is replaced at a new address no longer joins if its list already names another seed's future address, since its cluster then knows too few of its seeds. It says so in its log.
It looks exactly like the namesake above, so the wait is kept, and [the guide](../docs/fleet.md) says to list only addresses that are in use.
