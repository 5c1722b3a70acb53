# Tied boards gave up their working sides although nobody had edited a survivor

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

## How it showed

The majorities of east and north lay in two sites, which were cut off and declared lost. They confirmed a move between the boards, and 20 other edits on each. Nobody edited a survivor.
East's servers came back, and north's 30 s later. Both boards went on from their survivors, and all those edits were only in the copies that were set aside.

Found by a tester who tried to break the fix for [boards of a move that chose different sides](boards-of-a-move-choose-different-sides.md), on real servers.

## Cause

When east's sides met, north showed only its forced side, which lacked the move. The comparison took that share for lost, and marked its answer as uncertain because servers were silent. After 15 s east acted on the uncertain answer.
But north's forced side had no edit, and would have given way. When north's sides met, it had to follow east.

## Fix

A share counts as lost only if the forced side that lacks it can no longer give way (`SideComparison.isFinal`). There are two proofs of that:

- The side has been edited, and is more than a sole survivor, which its rival might have replaced.
- Every server that it declared lost has answered, and no server that answered holds another side.

Without either, the board keeps its working side when its wait is over.

## Test

`TiedBoardsTest.aBoardDoesNotFollowAnUneditedSurvivorWhoseRivalIsStillAway`. `aBoardFollowsAnEditedSurvivorWhoseRivalIsStillAway` guards the other direction.

## Cost

The move is half applied until the other board's working side is back, and for good if that never returns or its survivor is edited first. The answer to `ShowSides` has two other fields (wire 6).
