# A comment or quotes became part of a setting

## How it showed

An independent test of the operator's tools wrote `zone = a  # rack 1` in a settings file. Two servers of one zone then counted as two zones, and a board stopped when that zone was lost.

## Cause

`OptionDefaults` took all that follows the equals sign.

## Fix

Such a line is refused, and the error names it. Dropping the comment silently would have changed the zone or the data folder of a server that already runs with such a file.

## Test

`OptionDefaultsTest.quotesAndCommentsDoNotBecomePartOfAValue`.

## Cost

A value that really begins with a quote, or has a space before `#`, must be a flag or a variable.
