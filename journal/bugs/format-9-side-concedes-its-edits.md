# A side that was forced twice under disk format 9 concedes although it has an edit

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

## How it showed

Under `77439475`, which writes disk format 9, two of a board's five servers were cut off, were forced to go on with `accept-loss`, and confirmed an edit. One of them died, and the other was forced again.
All servers were upgraded while the sides were still apart, and were vouched for, the survivor last. The other three confirmed nothing, but were busy rejecting conflicting edits at the heal.

The survivor conceded, although it [was chosen last and had been edited](../../docs/recovery.md#when-lost-servers-return). Its edit remained only in the copy that was set aside (P2).

That happened in two runs of two, on four boards of four and on two of four. Nothing was lost if the new program ran from the start, or if the three had no requests.

Found by a tester who tried to break [the fix for several losses](contest-after-several-losses.md), on real servers.

## Cause

The tester found this by reading the code. A mandate of format 9 has no descent, and `Mandate.splits` takes every such mandate for a direct child of the first chain.
`LocalEdits.areAllKeptBy` then skips its check for edits in earlier eras, because the parting is direct and the chain is in its first era.
The other side contests with no edit of its own, because a busy replica cannot tell how far its group has come (`LocalEdits.progressIfCurrent`).

To judge by the code, the program did the same before the fix for several losses, so this is a remainder and no regression.

## Fix

A replica puts its question only once it has itself reached the `seq` at which the other side is said to have left its chain (`LocalEdits.hasReached`).
The forced replica had delivered that much, so a member of the chain that it really left gets there too. If the mandate hides an earlier loss, that `seq` lies beyond a jump which the asker never made. It then asks nothing, and the later choice stands.

The side that is asked could not apply such a check. A replica that merely lags behind its group would look the same to it.

## Test

`OldMandateTest.anEditBetweenTwoLossesIsDefended` stages the contest with a busy side in the simulator, with and without the descent. It replaces a test that asked `LocalEdits` of the survivor directly, where the check does not lie.

## Cost

In this case the side that gives way does so 10 s later, and refuses clients meanwhile. No format changes.

## The attempt to break it

A tester played 288 random stories with three sides on real servers, but none with a mandate of format 9, so this fix has not been attacked directly.
