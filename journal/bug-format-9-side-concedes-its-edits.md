# A side that was forced twice under disk format 9 concedes although it has an edit

## How it showed

Under `77439475`, which writes disk format 9, two of a board's five servers were cut off, were forced to go on with `accept-loss`, and confirmed an edit. One of them died, and the other was forced again.
All servers were upgraded while the sides were still apart, and were vouched for, the survivor last. The other three confirmed nothing, but were busy rejecting conflicting edits at the heal.

The survivor conceded, although it [was chosen last and had been edited](../docs/fleet.md#two-sides-of-a-board). Its edit remained only in the copy that was set aside (P2).

That happened in two runs of two, on four boards of four and on two of four. Nothing was lost if the new program ran from the start, or if the three had no requests.

Found by a tester who tried to break [the fix for several losses](bug-contest-after-several-losses.md), on real servers.

## Cause

The tester found this by reading the code. A mandate of format 9 has no descent, and `Mandate.splits` takes every such mandate for a direct child of the first chain.
`LocalEdits.areAllKeptBy` then skips its check for edits in earlier eras, because the parting is direct and the chain is in its first era.
The other side contests with no edit of its own, because a busy replica cannot tell how far its group has come (`LocalEdits.progressIfCurrent`).

To judge by the code, the program did the same before the fix for several losses, so this is a remainder and no regression.

## Fix

No fix has been tried yet. The tester proposes not to trust `Parting.isDirect` if the board has more than one jump, as when `keptProgress` is at least 2^40 on a board that was not restored.
Asking `hasChangedBetweenErasAfter` with the parting's progress would not help, since that progress lies after the edit. The check must use the asker's progress.

## Test

`OldMandateTest.anEditBetweenTwoLossesOfDiskFormat9IsDefended` is expected to fail. It asks `LocalEdits` directly, with a roster whose descent has been removed, and stages neither the upgrade nor the contest. The test beside it keeps the descent, and passes.

## Cost

None, since nothing has changed. The bug needs two losses that were accepted before the upgrade, and sides that are still apart after it.
