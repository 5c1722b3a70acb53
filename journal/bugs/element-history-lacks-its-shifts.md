# The history of an element lacked the edits that shifted it

## How it showed

A review of the known issues found that the history of `/list/1` omitted the removal of `/list/0`, although that put another value there.

## Cause

Only pointers above and below the item were matched.

## Fix

An insertion or a removal at a lower index matches too. A filter sees only an edit's operations, so an object whose names are numbers now gets such edits of its siblings as well.

## Test

`DocumentDiffTest.aRemovalTouchesTheElementsThatItShifts`.
