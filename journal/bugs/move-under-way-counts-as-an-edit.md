# A move that was under way at a mistaken `accept-loss` cost the working side

## How it showed

Boards were taking moves when two of their three servers were cut off and declared lost. No client sent anything to the survivor. The other two confirmed some 25 more edits on each board.
When the sides met, most boards went on from the survivor, and those edits were only in the copies that were set aside.

Found by a tester who tried to break the fix for [boards of a move that chose different sides](boards-of-a-move-choose-different-sides.md), on real servers.

## Cause

A survivor held a share whose commit it had not yet heard. After the jump of `seq`, the decider's survivor sent the commit again, and the share was applied.
Any `seq` after the jump counted as an edit of the forced side, which therefore did not concede. Every board that was tied to it followed.

## Fix

A board counts the shares that it held at the jump and has applied since (`TimestampQueue.carriedCount`), and they do not make it edited.

That alone would be unsafe. A decider that has one side only closes its record when the survivor reports its share, and a working side that never heard the commit could then not get it.
So such a forced side concedes only subject to the comparison (`CONCEDES_IF_DECIDED`). If the working side lacks the share, and the other board keeps its own for good and no longer offers its decision, the forced side goes on as it did before (`SideComparison.followCarried`).

## Test

`TiedBoardsTest.aSurvivorThatOnlyFinishesAMoveFromBeforeTheLossIsUnedited` and `aWorkingSideGoesOnIfItCanStillFinishAMoveThatItsSurvivorHasFinished`.
`aSurvivorGoesOnIfItAloneHasFinishedAMoveWithABoardThatHasOneSide` and `aSurvivorGoesOnIfTheDeciderHasTakenItsReport` guard the other direction.

## Cost

A snapshot has two more numbers (disk format 9). There is a new kind of `Stance`, and the answer to `ShowSides` has two more fields (wire 6).

A working side that never heard the commit is still given up if the decider has closed its record on the survivor's report, since the move would otherwise be half applied.

A single-board edit that only the survivor had logged is given up if the working side goes on, and remains in the copies that are set aside. A decision that only the survivor had logged [is no longer applied](survivor-applies-an-aborted-move.md).
