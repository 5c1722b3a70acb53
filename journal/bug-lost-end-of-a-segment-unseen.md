# A segment could lose its last writes unseen

## How it showed

If the power failed and the newest segment then lacked its last 200 ms, marks included, the log passed for whole. Two such disks of one board lost confirmed edits in silence.

Found by a review of the promises that had been weakened.

## Cause

[To save a sync](one-sync.md), the copy of the marks in `log.marks` was synced only in the background.

## Fix

Every batch waits for that sync again. It runs on its own thread, beside the segment's. Nothing that is stored has changed.

## Test

`WriteMarksTest.soItIsAfterAPowerLossWhereverTheLogEnds`.

## Cost

A disk does two syncs for each batch instead of one, and a batch takes as long as the slower of them.
