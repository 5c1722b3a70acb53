What this entry leaves open is now [a stated assumption](../decisions/assumptions.md), and a passing test has replaced its expected failure.

# Servers of the old cluster went on confirming edits after a restore

## How it showed

The seeds were lost while other servers were cut off, and a backup was restored at the seeds' addresses. After the network had healed, both clusters confirmed edits of one board, and all servers were ready.

Found by the review of `c04ea8f6`.

## Cause

A server compared its cluster with its seeds' only until it had joined.

## Fix

`ClusterCheck` compares them for as long as the server runs. So that an outdated list of seeds cannot stop a healthy fleet, foreign seeds count only if they show that the server's own cluster is the wrong one:

- Their cluster was restored. Its servers say so in their answers (`Claim.SUPERSEDED`), which also covers a backup of format 7 and a restore after `init`. A restore of format 8 shows only in the upper half of the cluster's id (`ClusterIds`). If the survivors hold a working directory, the new seeds must also have the old names.
- Their cluster has taken the addresses of a majority of this one's directory. If `init` did that while this server ran, [the seeds stop instead](wiped-seeds.md).
- They were [never seen in this cluster](wrong-cluster-joined.md).

A seed that was removed from the cluster never counts.

## Test

`WhichClusterTest`: the tests whose names begin with `survivors`, and `anOutdatedListOfSeedsDoesNotStopAHealthyFleet`.

## Cost

A backup's manifest has one more field, and the directory remembers that it was restored. A trial restore with the production secret, under the names of seeds that were not removed from the production cluster, stops that cluster if the two were cut off when it began. Nothing tells it from a real one.

## What is left

Survivors confirm edits while they are cut off, and until one of their hellos reaches the new seeds. They cannot learn of a cluster at other addresses or with another secret. The old cluster must still be kept down.
`WhichClusterTest.survivorsThatAreStillCutOffServeNoBoardAfterARestore` is expected to fail.

Neither side can do better. A survivor sees the same silence if the seeds are merely down, and P108 then demands that its boards work, so it cannot hold a lease. The new seeds see the same silence if the survivors are destroyed, and P116 then demands the restore.

A trial restore under the same secret, names and addresses sends the same requests as a real one. After a real one, survivors that went on would confirm edits that are lost, so they stop in both cases.
That costs no data: they can be started again once the trial's servers are stopped.

## The attempt to break it

Trial restores, excerpts, aliases and upgraded folders were tried in the simulator. They [stopped healthy fleets, and let some survivors go on](outdated-seeds-stop-a-healthy-fleet.md); that is fixed.
