# One document stopped `tessera changes` for good

## How it showed

An independent test wrote a name of 60,000 characters, or 1,024 names with one hash, to a JSON board. Every later run of the command failed, so it never gave any other board's edits.

## Cause

The commands parsed with Jackson's default limits, which the servers do not have.

## Fix

`ExactJson.MAPPER` has no limit on lengths and no table of names, and reads all answers. An error gives the parser's reason.

## Test

`ExactJsonTest.namesMayBeLongAndMayCollide`.
