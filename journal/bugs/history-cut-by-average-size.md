# A small lack of room erased most of a history

## How it showed

After 100 large edits and 10,000 small ones, the history fell from over 90% of its room to 16%.

Found by an independent test of the history, on real servers.

## Cause

The excess bytes were turned into a number of edits by their average size. Edits that a restart had written again counted twice.

## Fix

`Cut` adds up the stored sizes of the oldest runs. Each edit counts once.

## Cost

A cut takes a few passes over the indexes. Second copies can take the files beyond the share until they are merged or dropped.

## Test

`ArchiveRoomTest.largeOldEntriesAreCutByTheirOwnSize` and `entriesThatRestartsHaveWrittenAgainCountOnce`.
