# One mistyped time in a file killed each server that was asked

## How it showed

A start such as `2027-01-15T13:30:00+30` ended the server with a `DateTimeException`. The same test saw that a change from `20` to `20,000` was ignored, and that a note of two lines with two times in it was refused.

Found by a test that tried to break the new merges and imports, before they were released.

## Cause

The new reader of dates caught that exception in only one of three places, and any exception on the thread for diffs stops the server.

## Fix

All of it is caught, and names the row. `Errand.compute` answers any other exception with an error, since such work changes nothing. Three digits after a separator count as thousands, and swallowed rows are known by two whole dates.

## Test

`CsvTest.aDamagedFileGivesAPlanOrAMessage`, with 20,000 seeded damages, and `plainChangesAreNeitherIgnoredNorRefused`.
