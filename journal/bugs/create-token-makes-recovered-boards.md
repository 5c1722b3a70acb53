# A token for one name made any number of boards

## How it showed

An independent test of [the rights to displaced boards](displaced-board-is-read-with-other-rights.md) found it before a release. A token with `--create mine` made `recovered-1.mine`, `recovered-2.mine` and so on.

## Cause

The right to make a board was matched only with the original's name.

## Fix

It must match both names.

## Test

`RightsTest`.

## Cost

None.
