# The boards of a move chose different sides after a mistaken `accept-loss`

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

## How it showed

Two of the three servers of east and north were cut off, and declared lost. They confirmed a move between the two boards, while the survivor confirmed an edit of north alone.
When [the sides met](lost-server-rolls-the-cluster-back.md), east went on from the old side, which alone had edits, and north from the survivor. The move was on east only.

Found by a reviewer who tried to break the fix for a lost server that rolled the cluster back, in the simulator.

## Cause

The side that the operator chose normally prevails on every board. The exception, that a forced side without edits gives way to the working side, was decided by each board alone.

## Fix

The exception is now decided for all the boards that moves have tied together on the working side.

1. A board remembers its latest multi-board edit with each other board, by the timestamp that the edit has on all of its boards (`SharedEdits`).
2. If the working side has such an edit after the `seq` from which the forced side went on, the concession does not end the contest (`Rivalry`). The replica asks a keeper (`SideArbiter`), which needs no working directory.
3. The keeper follows those edits from board to board, and asks the servers of both sides of each (`SideSurvey`). A board that has conceded too joins the set. Any other board goes on from a side that either has its share or lacks it.
4. The set gives up its working sides if some share is [lost for good](working-side-given-up-on-a-guess.md) outside it and none is kept outside it (`SideComparison`). Otherwise it keeps them, after the forced sides have conceded once more.

The choice is recorded nowhere. A board that has chosen shows a side that has the edit or lacks it, so a board that meets its rival later follows it.

Three other ways were considered, and not built:

- **One choice for all the boards of one command.** One edit of one board would then cost the working side of thousands that share nothing with it. Boards that were forced by separate commands would still differ.
- **Waiting for the operator if both sides have edits.** The operator has already chosen, and has the same two orders to choose from. It would not help the boards that have edits on one side only, which were the ones that went the other way, nor any case below.
- **Letting a side with moves prevail over one without.** That needs no other board. But servers that wake with one forgotten move would roll back every edit since the command, whose loss nobody has accepted.

## Test

`UneditedSurvivorTest.aMoveOfTheWorkingSideIsWholeIfOnlyOneOfItsBoardsWasEditedOnTheOther` and `TiedBoardsTest`. The [random runs with rival sides](../../testing/sim/README.md#rival-sides) now have moves: without the fix 7 of their first 1,101 seeds leave one half applied, and with it none does.

## Cost

A board that follows another gives up every edit of its working side, also those of that board alone, which it used to keep. They are among those whose loss the operator accepted, and remain in the copies that are set aside.
A tied board refuses clients for a few round trips more when its sides meet, and for up to 20 s more while servers of the other boards are silent.
A snapshot has up to 32 more entries (disk format 9), each of which is renewed by a multi-board edit. There are two new commands between servers (wire 6).

## What is left

A move is still half applied if one of its boards must go on from a side that lacks it, and another from a side that has it. `TiedBoardsTest.aMoveWithABoardThatHasOneSideIsWhole` shows that, and is expected to fail.

No choice of sides can prevent it in general. Let west lie wholly on one side of a partition, south wholly on the other, and north on both, with its majority beside west.

1. West and north confirm a move. P9 demands that, since both have their majority and cannot know of any command.
2. The operator forces north on the other side, and north and south confirm a move there. P112 demands that, since this side cannot tell the partition from a real loss.
3. The two moves book the same crane on north, so no order of north has both. West and south have one order each, with their share in it.

Whichever order north keeps, one move is half applied, unless west or south takes back a confirmed edit although nobody accepted a loss of that board. So P6 or P2 fails. The same holds if north's second edit is its own alone,
or if the other board has two sides and must keep the working one because that has replaced its sole survivor.

[A move that was under way at the cut](move-under-way-at-a-mistaken-loss.md) is judged in the same way. The comparison also keeps a working side, as it did before the fix, whenever it cannot tell that giving it up would make every move whole:

- The other board's forced side is still cut off, so that the board seems to have one side.
- The other board's working side is still cut off, and its forced side is unedited or a sole survivor. That side may yet be edited, or the working side may never return.
- Some other board of the set has yet to choose after 15 s.
- No keeper answers for 20 s, a survey takes over 5 s, more than 256 boards are tied together, or a board has shared edits with more than 31 others since the sides parted.

Two boards can also differ if servers fail or part again between the comparison and the roster changes that carry it out.

## The attempt to break it

Testers broke the first version in three ways, which are fixed. In nine later runs on 16 pinned boards, with moves under way at the cut, no edited survivor was taken for unedited and no move was half applied.
With boards that are not pinned, [a whole tied set followed one board that had wrongly lost](wrong-side-after-a-heal.md). That board lost for other reasons, which are fixed.
