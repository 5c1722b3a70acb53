# A board of a user's app that got only multi-board edits could stay refused

## How it showed

In a test, a board of a user's app was changed only by multi-board edits, none of which enlarged it. After some tens of them it refused every further one as `overloaded`, for good. Nothing was lost.

Found by a developer who followed a tester's lead.

## Cause

Such a board counts for the edits in its replay log, which leave it only at a new base. At the limit [an edit of that board alone makes one](grown-app-does-not-fit-its-restore.md#fix), but a part of a multi-board edit was only refused.

## Fix

A replica that refuses a part for lack of room also multicasts `Rebase`, if the edits that it has kept since the last try are a sixty-fourth of the board's memory. Every replica then begins a new base if that takes less memory, and a resend finds the room.
The result depends only on the log, so all replicas and all replays agree. The message changes no `seq`, hash or outcome, and holds are taken again as at any new base.

## Test

`UsersAppMemoryTest.aBoardThatGetsOnlyMultiBoardEditsIsNotRefusedForGoodForTheEditsThatItKeeps` and `refusedPartsCauseOneRebaseForEachState`.

## Cost

Format: the message is new in wire 7 and disk format 10. Speed: at the limit, a refused part can cost each replica as much as saving and restoring the state. The part that finds the board full is still refused.

## The attempt to break it

The first version sent `Rebase` once for each `seq`. A tester showed that the resends of one refused move then kept the servers of a busy board saving and restoring it, and cut a neighbour's edits to a sixth.
`aRefusedPartCausesNoRebaseThatWouldFreeLittle` tests the present rule. A run with over 1,000 rebases, real holds, two kills and a backup lost nothing, and the replicas agreed.
A second tester showed that this rule missed a small edit that empties a board. Any edit is therefore worth one `Rebase` in 30 s (`aSmallEditIsWorthOneRebaseInHalfAMinute`).
