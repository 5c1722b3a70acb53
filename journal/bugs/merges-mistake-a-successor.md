# The first merges took another ship, or another berth, for the one that was meant

## How it showed

After a list of ships was sorted by a `put`, an undo took the clearance from the wrong ship. After a second renumbering that kept the names' places, an apply booked the wrong berth. A `put` still halved moves that reused an id, exchanged vessels by `amend`, or passed a crane on.

Found by a test that tried to break the new merges and imports, before they were released.

## Cause

The merge went inside an element whose other members had all been replaced. It took a marked name in the same place for the same berth. And it knew a move only by the ids that it booked and cancelled.

## Fix

An array's element is one unit, and an object that both sides have changed must not have been replaced whole. In a changed list of berths every marked name is in doubt, and the history is searched for a renumbering of the names that either side has used.

A move is also known by an amended vessel, by its equipment, by its ship's name and start, and in a document by the value that it added. Correcting the name of a ship that came by a move therefore needs `--force`. An undo or an apply also looks at the 100,000 edits before it, for a ship that left even earlier.

## Test

`DocumentMergeTest.aChangeLandsOnNoShipThatHasTakenAnothersPlace`, `PlanMergeTest.aSecondRenumberingIsSeenInTheListOrInTheHistory` and `aMoveIsKnownByAnExchangedVesselAndByItsEquipment`, and `UndoAndApplyTest.halfAMoveIsNamedInThePreviewAndNeedsForce`.
