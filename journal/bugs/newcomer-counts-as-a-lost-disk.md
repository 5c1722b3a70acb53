# One lost disk stalled a growing board whose newcomer had failed too

## How it showed

A board of three grew to four, and the newcomer crashed just as it was admitted. One of the other three then lost its disk. The board waited for an operator, even with every server up.

Found by the random simulator, [when roster changes were built](../decisions/roster-changes.md).

## Cause

The view that adds a server waited 200 ms for it, and was then installed without it. The newcomer was on the roster but had never been flushed, so it looked like a second lost disk, and two of four are no minority.
The wait could not be longer, because a roster change could not be taken back, and the board takes no edits meanwhile.

## Fix

A proposer can now [withdraw a change](stalled-newcomer.md). It does so if all that is missing after 150 ms is the newcomer (`WorkingPhase.isNewcomerLate`). It also proposes no roster whose newcomer is absent from the view.
A newcomer that has caught up once more, which includes a sync of its disk, has shown that it is only slow. The second proposal is therefore installed without it, as before.

## Test

`RosterChangeTest.aNewcomerThatFailsBeforeItsFirstFlushLeavesRoomForTheLossOfADisk`, and `aNewcomerThatIsOnlyDistantIsAdmitted`.

## Cost

A newcomer that takes over 150 ms to log its view costs its board two more view changes.

The assumption that a newcomer counts as lost until its first flush is still needed, for one that is late and then fails, or that fails together with the proposer. `aLostDiskBesideANewcomerThatNeverLoggedItsViewWaitsForTheOperator` shows the first.

## The attempt to break it

It was attacked together with [the withdrawal](stalled-newcomer.md#the-attempt-to-break-it). No newcomer was late in that drain.
