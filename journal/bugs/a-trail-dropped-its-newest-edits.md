# A `put` doubled a ship after 8 MB of edits

## How it showed

A board had 10 MB of edits. A ship then got a new id and moved away. A file from two edits before was put back without a warning, and the ship was on both boards.

Found by an independent test of [the fix that follows a ship to a new id](ships-that-change-their-names.md).

## Cause

`HistoryCheck` read the last 10,000 edits from the oldest on, and stopped in silence after 8 MB. So it dropped the newest edits. It could also stop in silence when half of the request's time was spent.

## Fix

The limit of bytes is gone. The count of edits and the request's time still bound the work. Every walk that runs out of time now adds a warning, so the change needs `--force`.

## Cost

On a board with very large edits, a preview that books a ship can read for half of its timeout, and then warns although nothing may have moved.

## Test

`UndoAndApplyTest.norAfterMegabytesOfEarlierEdits`. No test covers the warning for a trail that runs out of time.
