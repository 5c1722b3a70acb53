# A half move was finished after an operator had undone it

## How it showed

A tester of [the redoing](unedited-survivor-drops-confirmed-edits.md) followed the advice of `board show` on real servers, and booked a half-moved ship back on its old board. When the lost servers returned, the ship was on both boards. No release had this.

## Cause

Only an edit of the board that lacks its part ended that board's redoing, and the undoing edits the other board.

## Fix

Before half moves are listed, each board that lacks one is told never to redo a part alone. Asking instead whether the other board was edited would leave every half with a busy board unmended, even if nobody had seen it.

## Test

`RedoneEditsTest.aHalfMoveThatAnOperatorWasShownIsLeftToThem`.

## Cost

Once a half is listed, it and the board's later lost edits are for the operator to enter, as in the last release. The fleet page asks for the same report as `board show`, and so has the same effect.

## What is left

The board did not learn of an undoing by somebody who never saw the list, so [the redoing was removed](../decisions/nothing-is-redone.md).
