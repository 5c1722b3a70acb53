# The side that was chosen last lost its edits to an old status

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

## How it showed

A board went on from one server by `accept-loss`, grew again and confirmed edits, while the servers that were only cut off replaced the survivor. When the partition healed, the earlier side prevailed, and the chosen side's edits were set aside.
Two of 3,500 [random runs with rival sides](../../testing/sim/README.md#rival-sides) showed it.

Found by the random simulator, in its runs with rival sides.

## Cause

A working group overrules a sole survivor that it has replaced, if the survivor itself says that it is alone. But a link delivers a status however long it has waited, and this one was from the moment of the command.

## Fix

The replica refuses the survivor's roster at once, and so tells it of its own, but asks for no renewal for a second. A roster of that chain with a second server ends the claim (`RivalChains`).

## Test

`RivalSidesTest.aSurvivorThatHasGrownIsNotOverruledForAStatusFromWhenItWasAlone`.

## Cost

The working side refuses clients for that second.
