# The wrong side sometimes goes on when the sides of a mistaken `accept-loss` meet

## How it showed

One of four real servers was cut off, and the other three were declared lost through it. They went on, and confirmed a chain of moves over 45 boards that were not pinned. Nobody edited the survivor.
In three of six runs on busy cores, the heal set the working sides aside, although they should have gone on. In the one run that was logged, one board lost its contest, and the 44 that were [tied to it](bug-boards-of-a-move-choose-different-sides.md) followed.
The edits remain in the copies that are set aside. In simulator seed 10000001478, two of three boards lose such a contest when its time runs out, and a move is half applied.

The opposite happens in seed 41039794. After three accepted losses in turn, the last with a sole survivor that confirmed an edit, an earlier side goes on, and that edit is gone.

Found by a tester who tried to break the fix for tied boards, on real servers, and by the random simulator.

## Cause

It has not been traced. The tester suspects that a sole survivor grows onto a server that it had declared lost, and that this races with the contest.
Before boards were tied, such a race cost one board's edits and left its moves half applied. It now keeps the moves whole, and costs the edits of the whole set.

## Fix

None has been tried yet.

## Test

`FailingSeedsTest` replays the two seeds, which are expected to fail. The run on real servers has no test of its own.

## Cost

None.
