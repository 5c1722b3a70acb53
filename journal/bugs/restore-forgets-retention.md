# A restore forgot how long history is kept

## How it showed

The guides admitted it, and an independent test reproduced it. A board's `retainDays` fell from 3,650 to 7, and neither command said so.

## Cause

The backup had no such field.

## Fix

The backup asks each board for it, and appends the answers to its manifest, where earlier releases ignore them. The restore sets them as it opens the boards. Both commands say so if an earlier release could not pass them on.

## Test

`FirstRetentionTest.aRestoreBringsBackTheRetentionAndItsRepeatUndoesNoChange`.

## Cost

One more request for each board in a backup.
