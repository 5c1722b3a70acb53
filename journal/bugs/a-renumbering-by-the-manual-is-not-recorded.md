# A renumbering as the manual described it was not recorded

## How it showed

One guarded `equip` that removed and added the names was rejected as `exists`. Two operations were confirmed, but marked no name, so a booking from before the swap got the other berth.

Found by an independent test of the operator's manual.

## Cause

An operation added before it removed. The only form that marked a name took three operations, and the manual did not give it.

## Fix

From format 14 on, a guarded operation removes first if it adds a name that the plan has and that it removes. That was always rejected, so no history changes its meaning. The manual shows this form, and says that two operations only change the order. Diffs and the TypeScript client keep sending the three, which every release can replay.

## Test

`RenumberingTest.oneOperationRenumbersAQuayFromFormat14On`, and `models.test.ts`.
