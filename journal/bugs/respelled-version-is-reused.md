# A resend that spelled a version otherwise was called reused

## How it showed

An independent test of the [split fingerprint](ordered-edit-is-reused-after-a-loss.md) confirmed an edit with `"ifVersion": -1`, and resent it with the `seq` written as `2.0`. The answer was `reused`. No release had this bug.

## Cause

The fingerprint's high bits were taken from a text in which the versions had been overwritten. That search knew only plain digits and an unescaped field name.

## Fix

`Fingerprint` itself leaves the versions out, so it finds them by the JSON's value. The text is no longer rewritten.

## Test

`TrueAnswersTest.theSpellingOfAVersionDoesNotCountInAResend`.

## Cost

Hashing tests one flag for each field. A version that is still relative must be in plain digits, as before: a resend with `-1.0` is `invalid`.
