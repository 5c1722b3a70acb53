# The reserve of a full disk was too small for the moves that it is for

## How it showed

A full disk freed no segment, although most of its log was garbage, and its server refused edits until room was made. That took several large ledgers in the oldest segment, or a long run of segments without garbage.
`SetAsideCopiesTest.aLargeCopyGoesRoundAFullDiskInSmallSteps` met it on seeds 17 and 25.

Found by the attempt to break [an earlier fix](idle-board-pins-a-full-disk.md#the-attempt-to-break-it), and by a developer who reviewed that fix.

## Cause

The reserve held the largest ledger. But a segment is freed only once all ledgers that pin it have moved, and each move takes more than it leaves behind.
The estimate of that excess was too low as well. It counted one padded sector for each batch, but a step of a copy can take two, and a step of small records ends long before its batch is full. It left out the manifests and the unused ends of segments.

The review found three more ways to the same end:

- Moves began only when half of the filled segments were garbage. A disk that the grown reserve had filled never got that far.
- A snapshot or another ledger's checkpoint could use the reserve up before the disk was known to be full.
- A state can be much larger than its log, as after `copy` in a `json` board. If its checkpoint found no room, its log was not copied instead.

## Fix

`MoveCosts` walks through the segments from the oldest, and finds the most by which the moves run ahead of the segments that they free. That is the reserve. It assumes that no state is confirmed, so that every log must be copied.
The reserve is worked out at the end of a turn in which a segment was reached or freed. Before, that happened in the middle of a change, when a ledger's size is not known.

The reserve counts when the log decides whether it is twice the size of its live data. Until the disk is full, only a move may use the part of it that has grown. A checkpoint that a full disk has no room for gives way to a copy.
A reserve that is still growing holds up no writes.

## Test

`FullDiskReserveTest`, and the last two tests of `DamagedCopyTest`. `SetAsideCopiesTest` passed seeds 1 to 200 in that scenario.
The simulator has no app whose state outgrows its log, so that case was checked by hand, and has no test. Eight `json` boards were grown to 13 MB each by `copy`, on real servers of which one had a disk of 400 MB. Without the fix that disk freed no segment, and with it the log went round.

## Cost

History: the reserve is part of the log's budget, and may now take its quarter whenever many boards have long logs after their checkpoints. On a disk that is smaller than the budget, it may take as much as those logs.
Availability: such a disk counts as full earlier, and a snapshot waits for room beside the reserve. Speed: more segments are preallocated, and all ledgers are visited once or twice for each segment. That was not measured.

## What is left

Crashes during checkpoints on a full disk could still use the reserve up, and the reserve stops growing at a quarter of the log's budget. [Moving single frames](../decisions/moving-single-frames.md) has ended both in format 12.

## The attempt to break it

Three runs on real servers, with about 17,000 edits of 200 KB, had full disks, kills of one or all servers, and an upgrade from `c04ea8f6`. No confirmed edit was lost. One server stayed full, for a cause that is older than this fix.
