What this entry leaves open is now prevented by [pinning the cluster](../decisions/pinning-the-cluster.md).

# A namesake joined the wrong cluster through the groups that it was offered

## How it showed

Two clusters shared a secret. The empty seeds s7 and s6 listed each other and, by mistake, one server of the other cluster. That cluster had an s6 of its own, which was down and shared a board or the directory with that server.
Both joined it, although it [admitted](wrong-cluster-joined.md) neither at first. A namesake that was no seed took that cluster's id and replicas in the same way.

Found by a developer who tried to break the [rule about shared names](replaced-seeds-wait-for-each-other.md#the-attempt-to-break-it) (`8708ebaa`), in simulated time. It was then reproduced on real servers, where both were ready and served the other cluster's board.

## Cause

Admission guarded only the mirror. As soon as the session began, the wrong seed sent its status for each group that it shared with an s6. The namesake opened those replicas,
and [saved the cluster's id with the first](../decisions/wrong-name-wrong-folder.md). It then named that cluster to s7, most of whose seeds now agreed.

## Fix

None is in place. One was made (`7e25ae7a`): while a server had no cluster id and its seeds were in doubt, a peer's status opened no replica. It kept the namesake out, and was undone for the reason below.

## Test

`WhichClusterTest.aNamesakeDoesNotJoinAWrongSeedsClusterThroughItsGroups`, which is expected to fail. `seedsCanBeMovedOneAtATimeUnderTheFinalList` fails with the fix that was undone.

## Cost

None.

## The attempt to break it

A tester showed on real servers that the fix stopped two correct procedures for good. A seed could not move to a new address if its list already named another seed's future address, and moving that one too then cost the directory its majority.
Two seeds that were replaced together waited for each other if only one kept its name. Both procedures depend on the replacement getting in through its groups.

## What is left

To the seed, the namesake and the moved seed are the same: an empty server with the name of a silent member, and a list that is mostly unknown. One of the two must be treated wrongly.
The wrong join needs two clusters with one secret, a mistyped seed and a silent server of the same name, while the wait needed no mistake at all. Give each cluster a secret of its own.
