# An undo or a put mistook a ship that had changed its id or its key

## How it showed

A `put` exchanged two objects of a document, and an undo then took the clearance from the wrong ship. A ship was booked again under a new id and moved away, and a file with its old id doubled it. A call that had taken the id of a departed one needed `--force` for an undo. An old file on a copy lost a ship when the copy was applied.

Found by tests that tried to break the three-way merges.

## Cause

A diff exchanges objects member by member, so no edit writes either whole. A cancellation names only an id. And an apply cannot tell a ship that a file lacked from one that was cancelled on purpose.

## Fix

- A merge fails in an object that both sides have changed, if a member that is unique in the document has left or reached it (`Identities`). Treating every object as one unit was rejected, since a colleague's note would then block the undo of any other field.
- A change that books ships follows them through the board's last 10,000 edits (`ShipTrail`). A booking is the same ship if it has its vessel and overlaps its stay, or replaces it in one edit. Reading the other board instead was rejected, since it needs the right to, and the ship may have gone on from there.
- A file that is put on a copy is checked against the moves that brought ships to the copy's source. Warning at every apply that cancels such a ship was rejected, since most of those are meant.

## Cost

A preview that books a ship reads up to 10,000 more edits. A limit of 8 MB [was a bug](a-trail-dropped-its-newest-edits.md). A file's preview reads the board's labels, and needs the source of a copy to answer.

## Test

`DocumentMergeTest.aChangeLandsOnNoObjectThatADiffHasPutUnderItsKey`, `PlanMergeTest.aShipIsFollowedToANewIdAndIsNotTakenForAnEarlierOneOfItsId`, and `UndoAndApplyTest.aShipThatGotAnotherIdBeforeItLeftIsNotBookedAgainWithoutAWarning` and `anOldFileOnACopyLosesNoMovedShipWithoutAWarning`.

## What is left

A move that has expired from the history leaves no trace, and a new id is not seen if it is over 10,000 edits old. An object whose name was replaced by one that is new to the document counts as the same object, since that looks like a correction.
