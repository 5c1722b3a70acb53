# A settled search missed a ship that moved between documents

## How it showed

While moves were in doubt, searches for 8 of 24 ships were settled and empty. The moves set a member, as in `replace /berth5/vessel`.

Found by an independent test of the connectors.

## Cause

A board that only holds its part is asked if that part may add a match. For a document, only a patch that brought a whole matching object counted.

## Fix

Every `copy` and `move` counts, and so does every write to a member that the search looks at.

## Test

`DocumentDiffTest.aHeldPatchMayAddAMatchWithoutBringingAWholeObject`.
