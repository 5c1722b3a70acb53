What this entry leaves open is now prevented by [pinning the cluster](../decisions/pinning-the-cluster.md).

# Wiped seeds never rejoined, and `init` then founded a second cluster

## How it showed

The seeds were drained and wiped, while the cluster ran on elsewhere. They stayed unready. `init` founded a new cluster on them, in which existing boards were 404,
and each real server stopped at its next start. A wiped server that reached no seed stayed out too, as did a server whose mirror named nobody who knew where the directory had gone.

Who found it was not recorded: it was already a known limit when the review of `c04ea8f6` reproduced it.

## Cause

A server learned its cluster only from its seeds, and found the directory only through its seeds and its mirror. The cluster never looked for its servers.

## Fix

- A hello carries a `Claim`: the sender's cluster lists the recipient by name and address, and, if the sender is a working member of the directory, invites it. A removed server is not claimed.
- The directory's members call the seeds that it has left four times a second, and one server that is down each second (`ServerCaller`).
- An empty server whose seeds name no cluster joins the one that invites it. It believes only an answer to its own hello, which cannot be a replay. Any server uses its inviters as a last source for its mirror.
- A seed refuses `init` for its first second, and while it is claimed. A restore is refused only by an invitation, since it is meant to replace a cluster that has lost its directory.
- If the seeds were cut off, and `init` has founded a cluster on them after all, the old cluster used to stop if they had held its directory. Now a server that has joined its cluster since it started reclaims them
  (`Claim.RECLAIMED`), and they stop instead, unless their cluster was restored from a backup. That is the refusal of `init`, delivered late.
- An outdated list of seeds no longer stops a server ([`ClusterCheck`](survivors-after-a-restore.md)).

## Test

`WhichClusterTest`: `seedsThatWereAllWipedRejoinAndInitChangesNothing`, `initIsRefusedWhileServersOfAClusterThatLostItsDirectoryRun`, `aWipedServerWhoseSeedsAreAllGoneRejoins`,
`aServerWhoseMirrorNamesNoRunningServerRejoins` and `anOutdatedListOfSeedsDoesNotStopAHealthyFleet`.
For the late refusal: `aClusterThatInitFoundedOnCutOffSeedsStopsAndTheOldOneGoesOn`, and `OutdatedSeedsTest.initOnCutOffSeedsThatHeldTheDirectoryStopsNobodyElse`.

## Cost

One more field in the hello. A few hellos a second from each member of the directory, once it has left the seeds or a server is down. `init` takes up to a second longer on seeds that have just started.
An older cluster with the same secret and a working directory, if it is switched on again, stops a newer one whose seeds it still lists under the same names and addresses. Its data stays.

## What is left

The founding itself cannot be prevented. Three empty seeds that hear only each other see exactly the same on the cluster's first day as after a wipe behind a partition, and P88 demands a founding in the first run and none in the second.
`WhichClusterTest.initChangesNothingOnWipedSeedsThatAreCutOff` is expected to fail. Until the network heals, boards are 404 there, and whatever is made there stays on those seeds' disks.

A server that restarts after the seeds took its directory with them cannot join. It sees what a stray folder of a retired cluster sees, and so stops if it meets those seeds. It starts again once they are stopped or wiped.
A server without seeds is called only once it has been reported down, after 15 s or more.

## The attempt to break it

Seeds that had been down since the directory's members last started [were called too late](outdated-seeds-stop-a-healthy-fleet.md) to prevent a founding; that is fixed. `./tessera dev` still starts.

The reclaiming was tried in the simulator with a forgotten server, with a second cluster that had servers of its own, and with seeds that went back to the first.
It [stopped the wrong cluster, or only part of the mistaken one](wrong-cluster-reclaims-the-seeds.md); that is fixed. `init` through a renamed seed [founded a second cluster](renamed-seed-founds-a-cluster.md) while the directory was elsewhere, which is fixed too.
