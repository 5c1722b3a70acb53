# `salvage` printed an old state of a damaged copy, and exited 0

## How it showed

By reading, and then in the tests below. A script that salvaged a copy with a bad bit got the state from before the damage, and success.
If the bit had flipped before the replica was set aside, as on a server that returns after a long time, there was not even a warning.

Found by a reviewer who tried to break [an earlier fix](setting-aside-runs-out-of-memory.md#the-attempt-to-break-it).

## Cause

`SetAsideReader` only logged a warning. A replica clears its ledger's mark of damage as soon as it has recorded that it is not intact, so its copy looked whole.

## Fix

A copy's description says whether its replica was intact. `salvage` still exports what it can, then names the `seq` that it reached, and exits 1.

## Test

`CommandOutputTest.salvageExportsWhatIsLeftOfADamagedCopyAndFails`, `SetAsideTest.theCopyOfAReplicaThatWasDamagedIsNotCalledWhole`,
and `SetAsideCopiesTest.aCopyThatIsCalledWholeHasEveryEditWhateverHappensToTheLog`.

## Cost

One more field in a copy's description. The copy of a replica that was still being filled exits 1 too, although it may have every edit.
