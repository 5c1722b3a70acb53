# An apply or an undo of a renumbering put a colleague's ship on another berth

## How it showed

Berths 1, 2 and 3 became 2, 3 and 4 on a copy, while a colleague booked berth 2. After the apply that ship lay at the first berth, and the board had no `reusedBerths`.

Found by an independent test of the commands, on real servers without any fault.

## Cause

`PlanDiff` did not compare the reused names, and wrote every new list as a change of order.

## Fix

`Renumbering` finds the names that mean another piece: those that gain a mark, and marked ones at another place. A diff marks them and rewrites their calls, so a copy now has its board's marks. A merge refuses any call that the other side has placed by such a name. A second renumbering [needs the history](merges-mistake-a-successor.md).

## Test

`PlanMergeTest.aRenumberingPutsNoColleaguesShipOnAnotherBerth`.
