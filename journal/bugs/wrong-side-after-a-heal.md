# The wrong side sometimes went on when the sides of a mistaken `accept-loss` met

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

## How it showed

One of four real servers was cut off, and the other three were declared lost through it. They went on, and confirmed a chain of moves over 45 boards that were not pinned. Nobody edited the survivor.
In three of six runs on busy cores, the heal set the working sides aside, although they should have gone on. In the one run that was logged, one board lost its contest, and the 44 that were [tied to it](boards-of-a-move-choose-different-sides.md) followed.
The edits remained in the copies that are set aside. In simulator seed 10000001478, two of three boards lost such a contest when its time ran out, and a move was half applied.

The opposite happened in seed 41039794. After three accepted losses in turn, the last with a sole survivor that confirmed an edit, an earlier side went on, and that edit was gone.

Found by a tester who tried to break the fix for tied boards, on real servers, and by the random simulator.

## Cause

There were five causes. None lay in the comparison of tied boards, which only passed one board's wrong result on to the others. It also keeps a contest open for longer, and so made the first more likely.

1. **An empty learner insisted.** On the real servers, the survivor had invited a server that did not have the board yet. That replica went by the forced roster, and took its lack of a jump of `seq` for proof of an edit.
2. **The working side passed its token to the survivor.** In seed 10000001478 the survivor was still in the working side's view, and its last status from before the cut made it look fit. Its later statuses were ignored, but its server was alive, so nobody replaced it as sequencer. The side that had won could not overtake, and gave up after 10 s.
3. **A side took a sole survivor for one that it had replaced.** That rule spared only the servers of the side's latest loss. In seed 41039794 the survivor had been left out by an earlier one.
4. **A working side did not contest if its only new share was waiting for its turn,** behind a move that was in doubt. Its `seq` had not moved, although the other board had applied its share, and then had to follow. New [random runs](../../testing/sim/README.md#rival-sides) found that.
5. **A survivor that had conceded could still add a server.** The newcomer had conceded nothing, and could confirm an edit before the working side had overtaken. That was found by reading.

The members of a working side also answered each other's questions with questions, some 3,000 datagrams a second for as long as a contest lasted.

## Fix

1. A replica insists only if it has delivered a view of the forced chain (`LocalEdits.areAllKeptBy`). One that has not may concede, since every server of the roster must, and a confirmed edit is on a majority of them.
2. A peer that goes by a rival chain counts as failed (`GroupPeer.isEstranged`). A failure detector may always be wrong, so this endangers nothing.
3. A side overrules a sole survivor only if that began at a `seq` which the side has passed since its own beginning (`LocalEdits.isOriginOf`). Otherwise the later choice stands.
4. A share that is committed counts as an edit of the working side.
5. A replica that has conceded changes no roster.

A replica that is contesting does not answer another that is.

## Test

`ContestTest` has one scenario each for 1, 2, 5 and the flood. `RivalSidesTest.aSoleSurvivorIsNotOverruledByASideThatHasAcceptedTwoLosses` and `aSoleSurvivorIsNotOverruledByASideThatNeverHadIt` show 3, and `TiedBoardsTest.aWorkingSideGoesOnIfItsOnlyNewShareIsStillWaitingForItsTurn` shows 4.
They take the place of a test that replayed the two seeds. The random runs had never demanded that the working side goes on, and now have a range that does (`IdleSurvivors`).

## Cost

A survivor that has conceded, and then goes on after all, adds servers up to 10 s later. No format changes.

## The attempt to break it

The real servers' case passed three more times, and ten runs with about 28,000 edits and moves through one mistaken loss lost nothing. The tester then found [four cases with several losses or a restart](contest-after-several-losses.md), which are fixed.
