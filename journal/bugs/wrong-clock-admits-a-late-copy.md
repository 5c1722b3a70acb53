# One wrong clock let a rejected edit in after a loss

## How it showed

An independent test of the answer `beforeLoss` ran the survivor with a clock that was 25 s fast. After an outage of 40 s and an accepted loss, a late copy of a rejected edit was confirmed.

## Cause

The survivor's clock dates the loss. A replica ignored a loss that lay in its future, since that would have stopped all edits. A fast survivor or a slow replica thus turned the check off until the clocks had reached that date.

## Fix

Such a loss counts from the moment at which the replica learned of it, measured with the monotonic clock.

## Test

`LostOutcomesTest.aClockThatIsOffByLessThanTheOutageLetsNoLateCopyIn`.

## Cost

While a loss lies in the future, a replica that restarts or takes a snapshot answers `beforeLoss` to the unknown edits that were sent before then.
