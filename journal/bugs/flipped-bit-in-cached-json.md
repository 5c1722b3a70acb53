# A flipped bit in the cached JSON of a board was shown for as long as the board was idle

## How it showed

A berth plan was read, and one bit of a note was then flipped in that server's memory. Every later read and snapshot there showed the wrong note under the right `seq` and hash (P120).

Found by the outside check of the promises, on real servers.

## Cause

JSON was checked against the state's hash when it was made. The cache then kept it with no checksum, for any length of time.

## Fix

Each entry of `SerializedStateCache` has a CRC-32C, which is checked when the entry is used. A damaged entry is serialized again, and checked as new JSON is. The reads of a large entry that come within 20 ms share one check.

## Test

`FlippedBitTest.cachedJsonThatHasChangedIsNotShownAgain`.

## Cost

One CRC of the state for each read, or for each 20 ms of reads of a large one.

## The attempt to break it

A tester read the change, and found no fault in it. The case that first showed the bug passes on real processes.
