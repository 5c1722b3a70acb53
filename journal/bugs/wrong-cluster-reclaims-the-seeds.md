# The reclaiming of seeds stopped the wrong cluster

## How it showed

A cluster [reclaims](wiped-seeds.md) seeds on which `init` has founded a second one. That went wrong in four ways:

1. One forgotten server of a retired cluster stopped the seeds of its successor, which had boards.
2. Only the seeds of a mistaken cluster stopped. Its other servers went on, with boards of the same names as the real ones, or with 404s.
3. Those servers then reclaimed the seeds from the real cluster, which stopped each time that they had gone back to it.
4. A reclaimed seed ended with status 1, so systemd started it again, and it served until it was found once more.

Found by a reviewer who tried to break [an earlier fix](wiped-seeds.md#the-attempt-to-break-it).

## Cause

Any running server reclaimed any seed that it listed, and only that seed heard of it.

## Fix

`SeedReclamation` has three more rules:

- The directory records when it was founded, and hellos carry that time. Only the older cluster reclaims. A cluster of an earlier disk format counts as the oldest.
- A cluster with boards says so (`Claim.IN_USE`), and is reclaimed only by a server of which some group has gone on working for 3 s. Any other server stops after 30 s, if the seeds still answer and have taken its directory's place.
- A reclaimed seed that founded its cluster tells all of that cluster's servers before it stops, and they stop too. All of them end with status 2, after which the unit does not restart them.

## Test

`ReclaimedSeedsTest`, and `MistakenInitTest` on real processes.

## Cost

One more field in the directory's header and in the hello. If a majority of one board of a retired cluster is left running, it stops all of the successor, and not only its seeds. No data is lost, and nothing tells that case from a mistaken `init`.

## What is left

These are parts of the known issue of `init` on wiped seeds. A server that is cut off from its seeds when they stop is not told, and goes on until the old cluster answers at their addresses.
If the clock at the second founding was behind the time of the first, the clusters change roles. A supervisor that ignores the status restarts the stopped servers, and they serve for some seconds each time.

## The attempt to break it

Wiped seeds founded a second cluster, and the real servers all restarted as the network healed. The seeds stopped, and the real cluster kept its edit.
