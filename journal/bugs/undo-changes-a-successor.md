# An undo changed another ship, or another object, that had taken the same place

## How it showed

Ann dragged the call `c1` to another berth. Ben cancelled it, and moved another board's `c1` there. Her undo was confirmed, and moved his ship.
In a `json` document, Ann set `/B1/cleared`, and Ben swapped `/B1` and `/B2`. Her undo took the other ship's clearance away. An element that he had already put back was inserted a second time.

Found by a tester of the clients, on real servers and in the page, with no fault.

## Cause

An undo looked only at the present state, where it found the call by its id and the member by its path, and compared the values that its edit had written. A state does not show that an id or a path has passed to another thing.

## Fix

The client now remembers what the edits on its watch have replaced (`Replacements`): ids that were cancelled or booked, reused names of berths and cranes, and the paths that were written, removed or moved.
An undo that would touch one of them is rejected. The client's own edits count too, pending ones included, unless they have been undone.
If a snapshot has hidden the edits between, or they have replaced over 10,000 things, the call, or the outermost container below the document's root, must be unchanged as a whole.

For an edit that is still on its way, a call's `ifVersion` was already enough. A `json` undo now also tests that outermost container, and an array at whose start it inserts. It inserts no element that has come back meanwhile.

## Test

`web/client/test/undo-after-replacement.test.ts`.

## Cost

More undos are rejected: those of a call that a colleague has moved away and back, those after a snapshot, and those that race with an edit under the same member of a document's root. An undo under a member of over 256 KiB is refused.
The client keeps up to 20,000 short keys for each open board.

## What is left

A successor that the client did not see arrive, and that equals its predecessor in every field, is taken for it. No reader could tell the two apart either.
Nor can an undo know of a call that was booked again and moved away while the client saw only a snapshot.

## The attempt to break it

A tester found five gaps in the first version, on real servers: two undos in a row of which the first is rejected, an own edit that was still pending, a swap one level further out that was unseen or hidden by a snapshot, and a cancelled call that had been booked again and moved away. All five are closed, and have tests.
