# An undo or an apply moved or overwrote a colleague's value in a document

## How it showed

In a week of gangs, `[0,0,1,0,0,4,0]`, the undo of the 1 gave `[0,0,0,0,4,0,0]`. Of 300 random undos, 37 ended silently wrong. An undo also opened another terminal than the one that had been closed, if elements had over 16 KB, replaced a card that a colleague had added under the same name, and appended an element twice when it was repeated.

Found by an independent test of the commands, on real servers without any fault.

## Cause

The commands sent the diff between two old states, and relied on its tests. It wrote one replacement as a removal and an append, left out the test of a large element, and JSON Patch cannot test that a member is absent.

## Fix

Both are now [three-way merges](../decisions/three-way-merges.md). A plain diff replaces in place, tests the whole array if values repeat or elements shift, and tells a large element by its scalars.

## Test

`DocumentMergeTest`, whose seeded test follows each element's identity, `DocumentDiffTest`, and `UndoAndApplyTest.anUndoInAnArrayIsRefusedOnlyIfItsElementsHaveShifted`.
