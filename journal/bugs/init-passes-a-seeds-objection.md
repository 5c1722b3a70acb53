# `init` founded a second cluster although a running one claimed its seeds

## How it showed

The seeds were wiped while other servers ran and reached them, so `init` should have been [refused](wiped-seeds.md). It founded a cluster, in which existing boards were 404, in two cases:

1. One seed had a new name.
2. One seed had died during the first founding, and returned beside the two that were wiped.

Who found it was not recorded.

## Cause

A seed's objection was an ordinary refusal, so the request went on to the next seed, and neither of those two was claimed. In the second case the three also formed the directory's group by themselves, and a seed that had the group made no check at all.

## Fix

An objection ends the attempt, and is made whether or not the group exists (`SeedBootstrap`). A cluster also claims any server at the address of a member of its directory, and a member that never registered (`ServerCaller`).

## Test

`HalfFoundedSeedTest`, and in `WhichClusterTest`, `initIsRefusedThoughOneSeedHasANewName` and `itAlsoStopsIfItHasTakenTheDirectorysPlaceUnderOtherNames`.

## Cost

`init` under new names is refused on the addresses of a running cluster's directory, until that cluster's servers are stopped.

## The attempt to break it

With the directory on other servers, `init` through a renamed seed [still founded a cluster](renamed-seed-founds-a-cluster.md); that is fixed.
