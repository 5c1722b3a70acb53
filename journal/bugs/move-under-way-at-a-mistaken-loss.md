# A move that was under way at the cut was half applied when the sides met

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

## How it showed

Two of north's three servers were cut off in the middle of a move, and declared lost by mistake. Nobody edited the survivor, so the working side went on.
For cuts within a stretch of about a millisecond, the move was then on one of its boards only. In some of those runs the survivors had confirmed it to a client that sent it again.

Found by the developer of the fix for [the wrong side after a heal](wrong-side-after-a-heal.md), who cut a move at every moment in the simulator. Of 1,000 random runs with up to three moves under way, some 30 showed it.

## Cause

The [comparison of tied boards](boards-of-a-move-choose-different-sides.md) misjudged such a move in five ways.

1. A survivor that alone had logged a commit applied it *before* its jump of `seq`. Only shares after the jump counted as [carried](move-under-way-counts-as-an-edit.md), so the working side went on without it, although the decider had closed its record.
2. A board that was never forced was taken to keep its share. But the decider's survivor may have aborted the move and released that share, while the decider's working side committed it.
3. A share that both sides of a board had counted as a reason to keep the working one.
4. Half of a roster contested, because it counted the survivors towards its majority. It could not overtake, and yielded after 10 s, when the boards that were tied to it had kept their working sides.
5. A working side was thought able to finish a move because the decider's working side still offered it. But its reminder had reached the decider's survivor first, and it had released its hold. A run of the scenarios on many seeds showed that.

## Fix

1. Every share after the `seq` from which the forced side went on counts as carried (`LocalStatusReporter`).
2. A board that was never forced keeps a share if some replica has committed it. It has lost it if all its servers answer, one is at work, and none has that share or any hold for the deciding board. Otherwise the answer is not certain (`SideComparison.followUnforced`).
   The vote was delivered before the loss was accepted, and a name is never given to a second board, so only a release can explain its absence.
3. A share that the forced side has too ties nothing.
4. A side contests only if it has a majority without the forced side's servers (`Contest`).
5. A working side can finish a move only while it holds its share (`SideComparison.followCarried`).

A member also ends its contest as soon as another member has won. It used to refuse clients for up to 10 s more.

## Test

`UnderWayAtTheCutTest`, `TiedBoardsTest.aSurvivorGoesOnIfTheDecidersSurvivorHasReleasedTheWorkingSidesHold`, `ContestTest.aSideWithoutAMajorityOfItsOwnDoesNotStopTheSurvivors` and `aMemberServesAgainOnceAnotherHasWon`. Half of the [random runs with idle survivors](../../testing/sim/README.md#rival-sides) cut a move.

## Cost

Where only the forced side makes such a move whole, the working side is now set aside, with the edits that it has confirmed. They are among those whose loss the operator accepted.
A board refuses clients for 15 s when its sides meet, if a board that was never forced is still in doubt about a move that it decided. The answer to `ShowSides` has one more field (wire 7).

## What is left

Of 1,500 random runs with up to three moves under way, three still leave one half applied. In one, the voter held another move of the same decider for all of the 15 s. In the other two the board also had a share that only its working side could keep, which is [the open case](boards-of-a-move-choose-different-sides.md#what-is-left).

A survivor applies a single-board edit that it alone had logged, and confirms it to a client that sends it again. If the working side then goes on, that edit is only in the copy that is set aside. Likewise the survivors may reject a resent move that the working sides have applied.
`UnderWayAtTheCutTest.anEditThatOnlyTheSurvivorHadLoggedStaysIfItsResendWasConfirmed` shows the first, and is expected to fail.

No fix is possible. The survivor cannot tell this run from a true loss in which the edit had been confirmed, so it must confirm it. The working side cannot tell it from a plain partition, so it must confirm an edit that books the same crane.
One of the two is then lost, as in [any two sides that have both confirmed edits](lost-server-rolls-the-cluster-back.md#what-is-left). To count the resend as an edit of the survivor would keep that one edit, and give up all of the other side's.
