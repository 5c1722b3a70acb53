# The front log kept a sector that it had found bad

## How it showed

In [simulator seed 881000070](../runs/fresh-seeds-of-format-14.md), a server caught up after a start that had met a bad sector in its front log. Its next start met that sector again, and all its ledgers counted as damaged, beside a peer that had just been wiped.

Found by the random simulator.

## Cause

A bad sector stayed until the circle of writes reached it. If the power was lost just before that, the sector lay where a last write might be, and so condemned the logs. Our first guess was that a write had been lost on it, but a test of that passed on the old code: a write mends a sector.

## Fix

A start reads both files, and replaces one that has a bad sector as soon as no log needs it. The old file is set aside and not deleted, so the file system cannot hand out that sector again. This costs a start one more read of the two files.

## Test

`FrontDamageTest.aBadSectorThatOneStartHasMetCondemnsNothingAtTheNext`. The seed's faults have shifted since, so it shows nothing now.
