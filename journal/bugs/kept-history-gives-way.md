# The history of a kept copy gave way to other boards

## How it showed

When room was short, a kept copy lost the only record of its edits. A test asserted that.

Found by a review of the documented limits.

## Cause

The cut treated all streams alike.

## Fix

Its stream never gives way. Its bytes do not count against the share either, or a large copy would erase the working boards' history.

## Cost

The archive can exceed its share by the history of its kept copies.

## Test

`ArchiveRoomTest.aStreamThatIsKeptForEverNeitherGivesWayNorCrowdsOthersOut`, and `KeptCopyTest`, which now demands the whole history in a room of no bytes.
