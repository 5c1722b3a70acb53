# After slow syncs the log outgrew four times its boards

## How it showed

`LargeCheckpointTest.theLogKeepsItsSizeAlthoughEachSyncHasManyEdits` reached 3.97 times its board on one seed of 200, one segment short of its limit. With eight edits in some of the syncs, the log reached 4.13 times.

Found by a developer who measured that test's margin.

## Cause

A piece of a large checkpoint is eight times the records since the piece before. What a piece could not take, because of its own limit or for lack of segments, was forgotten, so the checkpoint fell behind for good.
The log also began to move its ledgers only when its filled segments were twice their size, which left the spare ones out.

## Fix

Later pieces make up for it (`LargeCheckpoint`). The whole log counts, as long as moving everything is sure to gain room (`SegmentReclaimer`).

## Test

`LargeCheckpointTest.aCheckpointCatchesUpAfterASyncThatWasSlow`. The older test keeps its limit, and stayed between 3.58 and 3.68 on 61 seeds.

## Cost

Speed: after a slow sync, several pieces have the largest size. A log that is over its budget rewrites its ledgers earlier, by the size of its reserve.
