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

A mandate now tells a time that its chain has inherited from the time at which an operator last chose that chain itself (`Mandate.chosenMillis`). A forced side that was chosen after that contests its own ancestor, as it would any other later choice.
The ancestor concedes if it has no edit beyond the point at which the asker left, and no share of a move to apply. It then loses nothing, since every edit that it has confirmed is on the asker's side too.

The ancestor's roster may still list the asker's servers. All its other servers must concede, and they must be a majority of it, so one of them has each confirmed edit.
A replica neither contests nor overrules a chain to which it has just conceded, or the two could overtake each other in turn. A jump of `seq` no longer counts as an edit of a group that has replaced its sole survivor.

The winner could instead have kept its own time, with a list of the chains that it has beaten. But one forgotten copy of a chain that the loser had overruled would then outrank the winner, and could roll back all its later edits.

## Test

`RepeatedLossTest.anEditedSideOutlastsAContestBetweenTwoUneditedOnes`, `anEditedSideOutlastsAWinnerThatHasReplacedIt` and `aMoveOfAnEditedSideOutlastsAContestBetweenTwoUneditedOnes`.
`theWinnerOfAContestKeepsAnEditThatItHasConfirmedSince` and `theWinnerOfAContestGoesOnIfAnOperatorHasChosenItSince` show where the rule ends.

## Cost

Up to six more bytes in the roster of a chain that has won a contest (disk format 10 and wire 7). A time that was inherited under an earlier format counts as an operator's.

## What is left

The edited side must be at work when it meets the winner, and the winner's servers must answer within 10 s, as in [any contest](bug-lost-server-rolls-the-cluster-back.md#what-is-left).
A sole survivor that has restarted cannot overtake before an operator vouches for it, and is set aside at once. `RepeatedLossTest.anEditedSideThatHasRestartedOutlastsAContestBetweenTwoUneditedOnes` shows that, and is expected to fail.
To stop the winner until an operator acts would need a record of the concession that outlasts restarts, which was not built.

If the winner has an edit that the third side lacks, both have edits, and the winner goes on.
