# A checkpoint that asked for no room could spend the reserve of a full disk

## How it showed

`ReclaimingTest.reclaimingDoesNotUseUpTheReserveOfAFullDisk` failed once its log ran in format 12. The test was changed so that its ledgers' owner asks for room, as a replica does. But `DeletedGroups` and a small `MirrorStore` do not ask.

## Cause

While the log evacuates its oldest segment, it asked every owner to move, whatever room was left. A replica then has its frames moved one by one. Any other owner wrote a whole checkpoint, into the half segment that is kept for view changes.

## Fix

If the log cannot afford a ledger's checkpoint, it moves the frames itself. It asks the owner only if that has a plan for a full disk, or if a frame cannot be read. It also asks one that is writing pieces, which a list of the frames discards: we missed that at first, and `LogModelTest` found it. Making the two owners ask would have left the trap for the next one.

## Test

That test, in its first form.
