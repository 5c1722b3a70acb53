# An edit with an unknown relative version took another's outcome

## How it showed

An independent test of the [split fingerprint](ordered-edit-is-reused-after-a-loss.md) reused the name of a confirmed edit, with `"ifVersion": -99` in place of `-1`. No edit 99 existed, yet the answer was `confirmed`. No release had this bug.

## Cause

Versions were ignored whenever one could not be resolved.

## Fix

Unless the board has had a loss, they are ignored only if each unresolved one names a settled edit. Otherwise the attempt is `out_of_order`.

## Test

`TrueAnswersTest.aReusedNameWithTheVersionOfAnEditNeverMadeGetsNoOutcome`.

## Cost

A resend whose predecessor was forgotten for its age, and not settled, must give that edit's `seq`, as the guide says.
