# A survivor's hold for another move was taken for its share of a confirmed one

Boards no longer compare their shared edits to choose a side. [Moves across a loss](../decisions/moves-across-a-loss.md) replaces this entry.

## How it showed

Servers that were declared lost by mistake confirmed moves between two boards. The survivor of the second board was edited, and voted for one more move just as the sides met.
The second board went on from its survivor. The first should have [followed it](boards-of-a-move-choose-different-sides.md), but kept its working side, so the moves were on one board only (P6).

Found by the random simulator, in seed 10000100730.

## Cause

A hold has no timestamp yet, so the comparison took any hold of a forced side for a share that it may yet keep. That is right for a move that was under way at the cut.
To wait until the hold is resolved does not help, because its decider serves nobody during the comparison.

## Fix

A replica marks a hold that its decider has asked for since the last jump of `seq`. If that decider is the board that is being compared, such a hold counts only while its working side still offers a decision to the other board (`SideComparison.mayKeep`).
A working side that has committed a move on the survivor's vote offers it until the survivor has applied it. Otherwise the hold is another move's.

## Test

`TiedBoardsTest.aLaterHoldOfAnEditedSurvivorDoesNotPassForAShare`. The seed passes too.

## Cost

The answer to `ShowSides` has a new value (wire 7). A hold whose decider is a third board still counts as a share, which is part of [the open case](boards-of-a-move-choose-different-sides.md#what-is-left).

## The attempt to break it

A tester played random stories with three sides and moves on real servers, and found no new way to split a move that was due to this fix.
