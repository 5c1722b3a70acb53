# A respelled resend of an applied edit was `malformed` or `reused`

## How it showed

An independent test resent an edit with `"ifVersion": -1.0` for `-1`, and got `reused`. By reading, `1000.0` for `1000` was `malformed` on a replica that had not yet applied the edit.

## Cause

Only plain digits counted as a relative version. And a replica validated an edit for which it had no outcome, without knowing that it was up to date.

## Fix

A resend's relative versions are respelled before it is compared. A malformed edit that has a fraction, an exponent or an escape is answered only after a read barrier, with its outcome if there is one. Neither changes what is logged.

## Test

`TrueAnswersTest.theSpellingOfARelativeVersionDoesNotCountInAResend` and `aReplicaThatIsBehindDoesNotCallARespelledResendMalformed`.

## Cost

Such a malformed edit costs a round trip, and is refused on a minority side.
