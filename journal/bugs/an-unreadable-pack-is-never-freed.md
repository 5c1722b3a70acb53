# A history file with an unreadable index was never freed

## How it showed

The file kept its room for good.

Found by reading the archive's code, after its earlier fixes.

## Cause

A file goes when its index shows that its entries have expired.

## Fix

It also goes when no stream lacks anything, which proves that it has nothing of use, and a newer file has begun to lose entries.

## Cost

None was found. The file stays while any stream of its lane has a gap.

## Test

`UnreadablePacksTest.aFileWithAnUnreadableIndexIsFreedOnlyWhenNothingIsMissing`.
