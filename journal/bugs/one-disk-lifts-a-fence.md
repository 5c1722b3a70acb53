# One new disk in a restored cluster lifted the old cluster's fence

## How it showed

An independent test of the operator's tools cut the power of a restored cluster, and brought one server back first, with a new disk. The old cluster, which was running fenced, confirmed a booking of a berth that the new one had given away.

## Cause

Only the restored directory's sequencer calls the old servers, so their fence rested on that one server. A rival is struck off once it has been wiped.

## Fix

A server says where its directory's members run, and a server that it fences meets those too. Each then fences it by its own meeting. Recording the members unseen would have made the operator remove any that is dead.

The same report suspected that a standby cluster which had been founded long before its restore would not replace an earlier restore of the same file. That was true, and both served. Two restores are now ordered by the times of the restores.

## Test

`SuccessionTest.oneNewDiskInTheRestoredClusterLiftsNoFence` and `aStandbyThatWasFoundedLongAgoReplacesAnEarlierRestoreOfTheSameFile`.
