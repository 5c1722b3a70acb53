# A second apply repeated the first, and a second undo of a call was impossible

## How it showed

A copy was applied, a colleague moved its new ship away, and the next apply booked the ship again. A list got an entry twice. Conversely, two edits of one call could not be undone in turn: "call 'c1' is at version 4, not 2".

Found by an independent test of the commands, on real servers without any fault.

## Cause

An apply always began at the state that was copied, and an undo's guards named the versions of an old state.

## Fix

An apply notes the copy's `seq` in the label `appliedUpTo`, and the next begins there. If that label was not written, the merge finds its own changes in the way and refuses. A merge compares calls without their versions, and guards with the present ones.

## Test

`UndoAndApplyTest.aSecondApplySendsOnlyWhatIsNew`, `PlanMergeTest.twoEditsOfOneCallAreUndoneInTurn`, and `past.spec.ts`.
