# A side gave way while its vote was on the way, and the move was half applied

A decider now aborts a move whose vote it knows to be superseded, and the remaining race is listed. [Moves across a loss](../decisions/moves-across-a-loss.md) replaces this entry.

## How it showed

In simulator seed 20000500166, servers that had been declared lost by mistake voted for a move. The sides met before the decision, and theirs was set aside. The decider, which had only one side, then committed on that vote.
The move stayed on the decider's board alone (P6). No client had been told that it was confirmed.

Found by the random simulation.

## Cause

A working side contests the survivors only if it has an edit of its own, or a committed share to apply. With nothing but an open vote it gives way at once.

## Fix

None. One was made, and undone.

## Test

`UnderWayAtTheCutTest.aVoteThatIsOnItsWayWhenTheSidesMeetIsHonoured` is expected to fail.

## Cost

None.

## What is left

The fix made an open vote a reason to contest too. The test, the seed and 4,000 other seeds with mistaken losses then passed.
But a tester showed on real servers that it split confirmed moves. A side whose only open vote was from before the cut now contested a survivor that had finished that move, and prevailed if no keeper answered for 20 s.
That takes only a move under way at the cut and a partial heal, whereas this bug takes a meeting within the round trip of one vote. So the fix was worse.

A narrower version, in which such a side accepts only an unconditional concession, passed the tester's case. By reading, it still splits the move of a survivor that has an open vote of its own, so it was not taken either.
