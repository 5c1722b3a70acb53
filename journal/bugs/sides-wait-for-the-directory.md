# Two sides of a board both confirmed edits while the directory was down

## How it showed

Both sides of a board had been through `accept-loss`, and shared no server. On a whole network both confirmed edits until the directory worked again, and those of one side were then set aside. One of the [random runs with rival sides](../../testing/sim/README.md#rival-sides) showed it.

Found by the random simulator, in its runs with rival sides.

## Cause

Only the directory [brought such sides together](rival-sides-never-meet.md).

## Fix

Until its mirror shows the board's loss, the sequencer sends its roster to the servers that were declared lost, once a second (`RosterReconciler`).

## Test

`RivalSidesTest.twoSidesThatShareNoServerMeetWhileTheDirectoryIsDown`.

## Cost

Those notices, until the directory has recorded the loss. Sides that had each been recorded by their own side of the directory [needed a further fix](sides-without-a-directory-never-meet.md).
