# A side gave way while its vote was on the way, and the move was half applied

## How it showed

In simulator seed 20000500166, servers that had been declared lost by mistake voted for a move. The sides met before the decision, and theirs was set aside. The decider, which had only one side, then committed on that vote.
The move stayed on the decider's board alone (P6). No client had been told that it was confirmed.

Found by the random simulation.

## Cause

A working side contested the survivors only if it had an edit of its own, or a committed share to apply. With nothing but an open vote it gave way at once.

## Fix

An open vote is a reason to contest too (`Application.hasOpenVote`). The rules for conceding are unchanged, so the survivors give way only if that costs them no edit.

## Test

`UnderWayAtTheCutTest.aVoteThatIsOnItsWayWhenTheSidesMeetIsHonoured`.

## Cost

Unedited survivors now also give way to a side that has only voted. If they have been edited they still go on, and the move can be [half applied, as before](bug-boards-of-a-move-choose-different-sides.md#what-is-left).
