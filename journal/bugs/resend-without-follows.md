# A resend without `follows` was called reused

## How it showed

An independent test of ordered edits resent a confirmed edit with `"ifVersion": -1`, and left `follows` out, as the guide says.

## Cause

The outcome had only the fingerprint of the text with the `seq` put in, and versions were resolved only in an edit with `follows`.

## Fix

When fingerprints differ, `VersionedResends` resolves the versions and compares again. That needs no new format. For a predecessor that is settled, it uses the [split fingerprint](ordered-edit-is-reused-after-a-loss.md).

## Test

`TrueAnswersTest.anEditWithARelativeVersionIsRecognizedInEachOfItsForms`.

## Cost

A different edit under a used name is `out_of_order`, and not `reused`, while its own relative version cannot be resolved.
