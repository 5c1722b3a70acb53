# An orphan dropped the history that it had not imported

## How it showed

After an upgrade from format 10 or earlier, a replica whose board was no longer listed became a kept copy without its old history.

Found by a review of [the earlier fix](an-import-gives-up-history.md).

## Cause

That fix made supersession and adoption wait for the import, but not the end of an orphan.

## Fix

`ReplicaLifecycle` waits too, if the orphan is to be kept.

## Cost

The copy is listed only after the import.

## Test

`KeptCopySafetyTest.anOrphanIsNotSetAsideWhileItImportsItsHistory`.
