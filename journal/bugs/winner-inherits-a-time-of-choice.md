# An unedited side that has won a contest sets aside the only side that was edited

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

## How it showed

A board had five servers. The fifth was cut off, and missed one edit. The fourth, which had that edit, was cut off too, was forced to go on with `accept-loss`, and confirmed an edit. The fifth was forced later, and never edited. The other three got no further edit.

The fifth returned first, and rightly gave way to the three. When the fourth returned 12 s later, its copy was set aside. So a side that no operator had chosen, and that had no edit which the fourth lacked, overruled [a chosen side](../../docs/recovery.md#when-lost-servers-return). The confirmed edit remained only in the copy that was set aside (P2).

That happened in two runs of two, on all three boards of each. Nothing was lost if the fifth was not forced, if it had missed no edit, or if both returned together.

Found by a tester who tried to break [the fix for several losses](contest-after-several-losses.md), on real servers.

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

The edited side must be at work when it meets the winner, and the winner's servers must answer within 10 s, as in [any contest](lost-server-rolls-the-cluster-back.md#what-is-left).
A sole survivor that has restarted cannot overtake before an operator vouches for it, and is set aside at once. `RepeatedLossTest.anEditedSideThatHasRestartedOutlastsAContestBetweenTwoUneditedOnes` shows that, and is expected to fail.
One fix was tried. An edited sole survivor with an undamaged log contests its ancestor even after a restart. If all concede, it keeps the contest open and goes on asking, which keeps the ancestor stopped until a `vouch`.
That test then passed, as did the scenarios and 4,400 random seeds, but a tester broke it on real servers. While the winner waited, the accepted loss of another server kept the survivor on the winner's roster with its own log:
its edits vanished without a copy, and the replica never caught up. A `vouch` for only one board of a move left that move half applied. That was worse than this bug, which leaves the edits in a copy that `status` reports, so the fix was undone.

If the winner has an edit that the third side lacks, both have edits, and the winner goes on.

## The attempt to break it

The fix could split a move that had been dropped whole before. The edited side confirmed a move on two boards, and a server of only the second board died before the sides met. The second board's contest failed, and its edited copy was set aside.
The first board's [comparison](boards-of-a-move-choose-different-sides.md) was never sure of that, because a server was silent, and so its edited side went on by default. The move was half applied on four pairs of boards out of four (P6). A tester who attacked the fix found this, on real servers.

A side that contests its own ancestor now gives way if the comparison is still unsure after 15 s, or has given no answer after 20 s (`Rivalry.contestsAncestor`). It still goes on if another board was seen to keep a share of one of its moves.
Before the first fix such a side always gave way, so in doubt it now does what it did then. Boards that choose later either see that it has given way, or are unsure and give way too. No other kind of contest has changed.

That rule alone set aside a move that could have been kept, on three seeds of forty. The winner had replaced the edited side's server, so the comparison did not ask that server, and was never sure. `CompareSides` now names the servers of such a side.

`RepeatedLossTest.aMoveStaysWholeIfAServerOfOneOfItsBoardsIsSilent` fails without the rule, and `aMoveStaysWholeIfTheWinnersHaveReplacedItsSide` fails on those seeds without the names.

It costs a field in wire 7. And in doubt the edited side is set aside with all its edits, even where each of its boards could have gone on. That applies only to a board with a multi-board edit since the parting.
A move can still be split in the ways that any contest allows: if a server fails between the decisions of two boards, or if more than 256 boards are tied together. By reading, it can also be split if one of its boards contests an ancestor, the other is in an ordinary contest, and both stay unsure.
