# One lost sector hid a copy that was set aside

## How it showed

Neither `status` nor `salvage` listed a copy after the loss of the sector that described it.

Found by a review of [the fix for one bad bit](bug-one-bad-bit-hides-a-copy.md).

## Cause

Both descriptions lay in one sector. And `salvage` did not look for parts without a description.

## Fix

The batch ends between the two descriptions, and `salvage` lists the copies that a start would.

## Cost

One more sync for a copy.

## Test

`SetAsideCopiesTest.aCopyOutlivesTheSectorOfItsDescription`.

## What is left

Of several copies that are made within one sync, only the first and the kept copies get the gap, and on a full disk only the first. Deleting thousands of boards would otherwise stall the log.
