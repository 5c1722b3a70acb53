# A backup held a board's deletion, but not the move that had emptied it

## How it showed

Ships were moved off boards, which were then deleted, while a backup ran. After the restore, 12 to 15 of 300 ships were only on deleted boards, which purge themselves.

Found by an independent test of the operator's tools.

## Cause

Labels, deletions and retention were read after the states had been cut. A board that was purged after the cut was saved as deleted for the same reason.

## Fix

They are read before any board is marked, so the cut has everything that preceded them. A board is saved as deleted only if it was then, and has taken no edit up to its cut.

Repeating the round after each deletion was rejected, since a job that deletes boards would keep a backup from ending.

## Test

`SettingsInABackupTest.aBoardThatIsEmptiedAndClosedMeanwhileTakesNoShipWithIt`, at random times on six seeds. `UntracedBoardTest`'s purge now comes after the cut, since a board that is purged before its first trace is simply left out.

## Cost

One more request for each board.
