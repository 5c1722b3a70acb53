# An undo, or the quay's form, erased a colleague's order of cranes

## How it showed

Ines added a crane, Omar moved another one up, and her undo put his crane back. A form that had been open during his edit scrambled the list when it was saved. Both edits were confirmed.

Found by a tester of the clients, on real servers.

## Cause

A list is reordered by removing names and adding them again. The undo rebuilt the whole list in its old order, and the form relisted against the list from when it was opened. `equip` had no
guard, so even correct operations could overwrite an order, or a time zone, that the client had not yet seen.

## Fix

Both now use one three-way merge, `mergeLists`, which makes only the planner's own changes in the present list, or reports a collision. The undo is then rejected as `changed`, and the form shows the
colleague's lists. `equip` has the optional guards `ifBerths`, `ifCranes` and `ifTimeZone`, which the undo, the form and `reequip` send. A guard and a held change of the quay hold each other.
The Java client has no undo and knows no application.

## Test

`web/client/test/undo.test.ts` has a property: an undo keeps every crane and every order of two cranes that a colleague chose, takes back the rest, and is accepted if nobody interfered.
`quay.test.ts` covers the form, and `BerthPlanTest` the guards and their holds.

## Cost

The API has three more optional fields, which belong to disk format 9. A change of a list carries that list, and is rejected if it races with any other change of it.
