# One lost sector hid a copy that was set aside

## How it showed

Neither `status` nor `salvage` listed a copy after the loss of the sector that described it.

Found by a review of [the fix for one bad bit](one-bad-bit-hides-a-copy.md).

## Cause

Both descriptions lay in one sector. And `salvage` did not look for parts without a description.

## Fix

The batch ends between the two descriptions, and `salvage` lists the copies that a start would.

Of several copies that are made within one sync, only the first and the kept copies get that gap, and on a full disk only the first. Deleting thousands of boards would otherwise stall the log.
The others are described again after the sync, 16 at a time. Their sources are erased by then, so the new base [lists the frames](../decisions/moving-single-frames.md) where they lie (`Ledger.repeatBase`).
A list does not count records in the size of its base, so the size of a copy now includes them explicitly. The log would otherwise take them for garbage when it sizes itself.

## Cost

One more sync for a copy, or a few bytes for each of its frames.

## Test

`SetAsideCopiesTest.aCopyOutlivesTheSectorOfItsDescription` and `everyCopyOfOneSyncIsWholeWithoutTheSectorOfItsFirstDescription`.

## What is left

Lists need format 12, so older copies wait for it. A start cannot tell which copies still lack their list, and gives one to each that has none. A sector that fails before then, within a second or on a full disk, still hides that server's copy, which the board's other servers have too.
