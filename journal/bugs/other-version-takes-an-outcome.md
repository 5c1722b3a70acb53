# An edit that differed only in `ifVersion` took another's outcome

## How it showed

It was a known cost of the [split fingerprint](ordered-edit-is-reused-after-a-loss.md), and no release had it. An edit under a used name was `confirmed`, and not applied.

## Cause

Versions were ignored whenever they could not be compared: if a relative one named a settled edit, and on any board that had had a loss.

## Fix

The fingerprint now covers the text both as it was sent and with its `seq`s put in, so an unchanged resend matches without a look-up. After a loss, the board also compares the versions under their former numbers (`RenumberedEdits`).

## Test

`TrueAnswersTest.aReusedNameThatDiffersOnlyInASettledVersionIsNotConfirmed` and `anEditWithARelativeVersionIsRecognizedAfterALossHasRenumberedIt`.

## Cost

A resend that puts in some `seq`s, and leaves a relative version of a settled edit, is `out_of_order`, as the guide says. Each form has 20 bits of its own, so about one in 500,000 reuses that differ only in a version goes unnoticed.

## Versions that cannot be compared

The lost servers may have confirmed the predecessor under any of their numbers, so a version that only they can have given proves nothing either way. At first such an attempt got the outcome, since to call a true resend `reused` seemed worse. Both are guesses. It is now `expired`, and the history shows what was applied under that name.
