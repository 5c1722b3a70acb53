# An apply, an import or an undo made half a move without a word

## How it showed

A file from before a move put its ship on both boards, or on neither. So did the apply of a copy from which a ship had been moved, and the undo of an old cancellation. A revert's preview had no warning, and its refusal named no ship.

Found by independent tests of the commands and of the page.

## Cause

Only the route for reverts looked for moves.

## Fix

`HistoryCheck` is the one rule for all of them. It takes the last move of each ship that the change books or cancels. The preview names the ship and the other board, and the change needs `--force` or the page's "anyway" button. A history that has a gap, or is too long to read in time, gets a warning too.

A file does not say how old it is, so leaving out a ship that once came by a move needs the same consent. A move that has expired from the history cannot be seen.

## Test

`UndoAndApplyTest.halfAMoveIsNamedInThePreviewAndNeedsForce`, its seeded `noUndoRevertOrImportLeavesAShipOnTwoBoardsOrLosesAMovedOne`, and `past.spec.ts`.
