# An undo erased a colleague's edit that the watch had not yet brought

## How it showed

In the TypeScript client's simulated tests. Omar set a title, Ines set hers just after, and she undid that before her watch had brought either edit. The undo put
back the title from before Omar's. Undoing a `cancel` without `ifVersion` lost a colleague's note in the same way.

Found by a reviewer who tried to break [an earlier fix](undo-of-a-rejected-edit.md#the-attempt-to-break-it).

## Cause

Until an edit's event arrives, its inverse is worked out on the state that is shown, which may lack edits that were ordered before it.

## Fix

Such an undo is marked as a guess. The guess stands if the edit got the very next `seq`, or if its operations and those of all other pending edits are
guarded (`Model.isGuarded`), as the page's edits of calls are. Otherwise the undo waits for the watch, and is worked out again from what the edit really overwrote. If the copy never sees that event,
because of a reload or a snapshot, the undo is rejected as `changed`.

## Test

`web/client/test/own-edits.test.ts`, "undoing an edit that was ordered just after a colleague's". Random stories of two users, with undo and redo on two boards,
broke the first two forms of this fix. Both cases are in that test, and the final form held for 15,000 undos.

## Cost

Such an undo waits for the watch, and its `parts` may change before it is sent. Stored edits have one more optional field.
