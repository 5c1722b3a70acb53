# A survivor's fast clock misdated edits, and later expired new ones

## How it showed

An independent test of clocks found both on real servers. No release had the second.

- A sole survivor whose clock was a day ahead dated its board's edits a day ahead, also after the roster had grown.
- A survivor's clock was 100 s ahead at `accept-loss`, and was corrected at once. When real time reached that date, new edits were `expired` with `beforeLoss` for a second.

## Cause

Without other members, a server used only its own clock and the edit's `at`, which its client had taken from that same clock. And a replica doubted the date of a loss only while that lay in the future.

## Fix

Such a server takes the median of all the clocks that any of its lanes hears (`HeardClocks`). The first fix used only the lane's own failure detector, which may hear no server beyond the board's roster, and so passed with one lane and failed with two. A replica compares the date of a loss with the moment at which it learned of the loss, and not with the present.

## Test

`LostOutcomesTest.aSoleSurvivorsFastClockDoesNotDateItsEdits` and `aLossThatAFastClockHasDatedExpiresNoLaterEditWhenThatTimeComes`.

## Cost

A sole survivor reads its neighbours' clocks for each edit.

## What is left

A replica that joins or restarts learns of the loss anew. It can then answer `beforeLoss` to an edit that was sent before that moment and before the wrong date, which costs its client a resend.
