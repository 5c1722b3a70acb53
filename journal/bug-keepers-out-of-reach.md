# A server whose keepers are out of reach waits 8 to 16 s (open)

## How it showed

In a fleet of over 64 servers, a server that reaches none of its keepers cannot join, make a board or find a new one for that long.

## Cause

`LastResortDelay` makes it wait before it turns to the seeds, because a whole fleet that did so at once would swamp them.

## Fix

None yet, and none was tried.

## Test

`ExcerptTest.aServerWhoseKeepersAreOutOfReachIsReadyWithinFiveSeconds` is expected to fail.

## Cost

None.
