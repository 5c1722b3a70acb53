# A segment could lose its last writes unseen

## How it showed

If the power failed and the newest segment then lacked its last 200 ms, marks included, the log passed for whole. Two such disks of one board lost confirmed edits in silence.

Found by a review of the promises that had been weakened.

## Cause

[To save a sync](../experiments/one-sync.md), the copy of the marks in `log.marks` was synced only in the background.

## Fix

Every batch waits for that sync again. It runs on its own thread, beside the segment's. Nothing that is stored has changed.

## Test

`WriteMarksTest.soItIsAfterAPowerLossWhereverTheLogEnds`.

## Cost

A disk does two syncs for each batch instead of one, and a batch takes as long as the slower of them.

Nine servers took 30,000 edits/s (`./tessera bench --workload quick --scale 0.2 --set warmup=25 --set seconds=10`), in three alternating runs on a 32-core machine whose host was partly starved. Times are in ms.

| | p50 | p99 | p50 of moves |
| --- | --- | --- | --- |
| one sync | 11.2 · 4.4 · 4.4 | 162 · 21 · 22 | 32 · 13 · 13 |
| two syncs | 7.0 · 7.4 · 10.1 | 31 · 28 · 36 | 21 · 22 · 30 |

The second thread takes about 27 µs for each edit.
