# An empty server joined the wrong cluster, and stayed there

## How it showed

Two clusters shared a secret. One of a new server's three seeds belonged to the other cluster, and its right seeds were silent. It joined the wrong cluster, and stayed there, ready and answering 404, after the right seeds were back.

## Cause

One seed must be enough to join, and the seeds were not consulted again afterwards.

## Fix

A server records on disk when it has seen most of its seeds in its own cluster. Until then it keeps greeting them, and `ClusterCheck` stops it if most of them belong to another cluster, also after a restart.

## Test

`WhichClusterTest.aServerThatJoinedOnTheWordOfAWrongSeedStopsOnceTheRightOnesAnswer`.

## Cost

One more field in the server's identity.

## What is left

While only the wrong seed answers, the server serves the wrong cluster. Nothing can tell that seed from a right one, except a secret for each cluster.

## The attempt to break it

A server that had joined, or was upgraded, with an outdated list of seeds [was stopped later](bug-outdated-seeds-stop-a-healthy-fleet.md); that is fixed.
