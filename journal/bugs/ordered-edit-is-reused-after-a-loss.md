# An applied ordered edit was called reused after a loss

## How it showed

In an independent test, a survivor applied three ordered edits under new numbers. The resends of those with `"ifVersion": -N` were `reused`.

## Cause

The outcome's fingerprint covered the predecessor's former `seq`, which no client had been told.

## Fix

From format 12 on, such an outcome's fingerprint is split: 40 bits cover all but the versions, and 24 cover the whole text. The 24 are ignored after a loss, or if the resend's relative version names a settled edit.
A second fingerprint would have enlarged every outcome, and would not have matched a resend with the new `seq`. Erasing the fingerprint would have let any edit take that outcome.

## Test

`TrueAnswersTest.anEditWithARelativeVersionIsRecognizedAfterALossHasRenumberedIt`.

## Cost

An edit with relative versions is scanned and hashed once more. In the two cases above, an edit that reuses such a name, and differs only in `ifVersion`, got the first one's outcome, until [a later fix](other-version-takes-an-outcome.md) divided the bits anew.
