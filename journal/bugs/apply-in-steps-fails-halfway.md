# An apply in steps cancelled hundreds of calls for a conflict that was there before

## How it showed

A colleague had booked a slot that one of 3,600 retimed calls needed. The first steps cancelled them all, a later one was rejected, and 673 calls stayed cancelled.

Found by an independent test of the commands, on real servers without any fault.

## Cause

The steps were never tried on the present state.

## Fix

The merge checks its result as a plan before it gives any step. If a colleague's edit during the command stops a later step, the message names the `revert` that leads back.

## Test

`PlanMergeTest.anApplyFailsBeforeItsFirstStepOrKeepsAllOfAColleaguesWork`, with steps of 300 bytes.
