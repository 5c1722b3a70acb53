# Undoing a pending edit put one ship on two boards

## How it showed

A planner cancelled a ship and undid that at once, while a colleague moved the ship to another board. The cancellation was rejected, the undo booked the ship
again, and it was on both boards.

Found by the review of `c04ea8f6`.

## Cause

An undo depended on its pending original only through a provisional `ifVersion`. The inverse of a cancellation, of an `equip` and of a JSON patch has none.

## Fix

An undo names the pending edit that it undoes (`StoredEdit.undoes`), and is rejected unsent unless that edit was applied. The link is stored and renumbered with
the edit, so it survives a reload.

## Test

`web/client/test/own-edits.test.ts`, "undoing a pending edit".

## Cost

Stored edits have one more optional field.

## The attempt to break it

The link held through chains of undo and redo, and through the renumbering of stored edits, which `indexed-db.test.ts` now covers. But the undo of an edit that
was applied [could erase a colleague's edit](undo-erases-a-colleagues-edit.md), which is fixed too.
