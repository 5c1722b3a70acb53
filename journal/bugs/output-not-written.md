# Commands exited with 0 although their output was not written

## How it showed

Onto a full disk, `salvage --copy` and `audit --json` wrote nothing and reported success.

Found by the review of `c04ea8f6`.

## Cause

`System.out` swallows errors, and nobody asked it.

## Fix

`Main` asks after every command, and exits with 1.

## Test

`CommandOutputTest.aCommandFailsIfItsOutputCannotBeWritten`.

## Cost

A command whose reader stops early, as `head` does, now exits with 1.

## The attempt to break it

The change was reviewed by reading only, and no other route was found.
