# A token that may make boards changed an existing board's retention

## How it showed

An independent test of the operator's tools found it. A repeated `PUT` with `retainDays` lengthened the history of another's board, and undid an admin's change to seven days.

## Cause

The gateway made the board and then asked for the retention. The board took seven days to mean that none had been set.

## Fix

The retention is part of the founding, and is set before the board takes requests (`BoardBootstrap`). A later `PUT` only compares. Asking only when the request had made the board would have been simpler, but the retry of a `PUT` that failed halfway would then get 409.

## Test

`FirstRetentionTest`.

## Cost

A new field in format 12. Until that is finalized, such a `PUT` can still set the retention of a board that has seven days and no edit.
