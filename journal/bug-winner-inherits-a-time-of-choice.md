# An unedited side that has won a contest sets aside the only side that was edited

## How it showed

A board had five servers. The fifth was cut off, and missed one edit. The fourth, which had that edit, was cut off too, was forced to go on with `accept-loss`, and confirmed an edit. The fifth was forced later, and never edited. The other three got no further edit.

The fifth returned first, and rightly gave way to the three. When the fourth returned 12 s later, its copy was set aside. So a side that no operator had chosen, and that had no edit which the fourth lacked, overruled [a chosen side](../docs/fleet.md#two-sides-of-a-board). The confirmed edit remained only in the copy that was set aside (P2).

That happened in two runs of two, on all three boards of each. Nothing was lost if the fifth was not forced, if it had missed no edit, or if both returned together.

Found by a tester who tried to break [the fix for several losses](bug-contest-after-several-losses.md), on real servers.

## Cause

The tester found this by reading the code. The winner of a contest dates its renewal just after the loser's choice (`RivalChains.prevailOver`), and so outranks every earlier choice too, here that of the fourth server.
The fourth cannot contest it, because `Roster.partingFrom` gives no parting for a chain from which the asker descends. So nobody asks whether the three have an edit that the fourth lacks.

## Fix

No fix has been tried yet. The tester proposes to let a forced chain that has edits contest its own ancestor. The ancestor would concede if it has not changed since the split's `keptProgress`, at least if its time came from a contest and not from an operator.

## Test

`RepeatedLossTest.anEditedSideOutlastsAContestBetweenTwoUneditedOnes` is expected to fail. The same story passes if the server that is cut off first has missed no edit.

## Cost

None, since nothing has changed. The proposed fix would change the protocol.
