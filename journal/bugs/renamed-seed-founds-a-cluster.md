# `init` through a renamed seed founded a second cluster beside a running one

## How it showed

The directory had been drained off the seeds, all three were wiped, and one was started under a new name. `init` through that one founded a second directory, and the seed then stopped, since its folder belonged to another cluster than its seeds.
The scenario showed it on about one seed in three.

Found by a reviewer who tried to break [an earlier fix](init-passes-a-seeds-objection.md#the-attempt-to-break-it).

## Cause

The running cluster claimed the two seeds that it knew by name, so they refused `init`. But they still took part in a founding that another seed had begun, and nobody claimed that one.

## Fix

Whoever has the address of a listed seed is claimed, whatever its name (`ServerCaller`).

## Test

`ReclaimedSeedsTest.initThroughARenamedSeedFoundsNothingWhileTheDirectoryIsElsewhere`, which fails without the fix on seeds 2, 7 and 10.

## Cost

To found another cluster at a seed's address, remove that seed from the running cluster first.
