# An edit on a minority side was `unknown` and not `refused`, just over 2 s after the cut

## How it showed

In simulator seed 45023530, a move was sent through a server of its first board's minority 2,014 ms after a partition. It was answered `unknown`, where P51 demands `refused`. The same happens at `77439475`.

Found by the random simulator.

## Cause

It has not been traced. The partition came just after a replaced machine had ended, and while links were being mended. The asked server reported a cut-off member as suspected once more just as the edit ended.

## Fix

None has been tried yet.

## Test

`FailingSeedsTest.aMinoritySideRefusesEditsWithinTwoSeconds`, which is expected to fail.

## Cost

None.
