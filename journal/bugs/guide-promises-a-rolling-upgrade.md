# The guide's upgrade did not work between builds with different formats

## How it showed

An operator followed the guide, and upgraded one server at a time from wire version 6 to 7. The first server never became ready, and the old build refused its folder. Nothing was lost.

Found by a tester of the operator's tools, on real servers.

## Cause

The guide described only upgrades between named releases, of which there is none yet. That all servers must stop for the formats that came with the bug fixes was said only in [formats.md](../../docs/formats.md).

## Fix

[The guide](../../docs/operations.md#upgrading) says how to tell the two cases apart, and what to do in each. The servers are unchanged: they still cannot share a cluster with an earlier wire version, which is a recorded cost of the fixes.

## Test

None, since only a document changed. `OldDiskFormatTest` covers the folders of earlier formats.

## Cost

None.
