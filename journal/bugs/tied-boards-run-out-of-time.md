# A large set of tied boards ran out of time, and split

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

## How it showed

250 boards lost their majority by a mistaken `accept-loss`. The working side confirmed a move between each board and the next, and then the network healed.
With no survivor edited, 16 boards gave up their working side. With one survivor edited, several moves were half applied.

Found by a tester who tried to break the fix for [boards of a move that chose different sides](boards-of-a-move-choose-different-sides.md), on real servers.

## Cause

Every replica asked for a survey of the whole set, eight at a time, and a survey takes a round trip for each link of a chain. The 20 s that a board waits ran while it waited for its turn, so the last boards kept their working side without an answer.
To the surveys that were still running, those boards seemed to have lost their shares, [which was a guess](working-side-given-up-on-a-guess.md).

## Fix

The answer names the boards of the set, and a server applies it to all of its replicas among them (`SideArbiter`). An answer that is not certain never gives up a working side (`SideComparison.choice`).
A survey no longer repeats the comparison after each round, which took time in the square of the chain's length.

## Test

`TiedBoardsTest.aLongChainOfBoardsChoosesOneSide`.

## Cost

The answer to `CompareSides` lists up to 256 names (wire 6). If one board has lost its share while another has yet to choose after 15 s, the set keeps its working sides, and the move with the first is half applied.
