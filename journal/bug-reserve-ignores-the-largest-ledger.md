# The reserve was too small for one large ledger, and copies overran it

## How it showed

A full disk freed no segment if one ledger took over a quarter of the log's budget, or if copies only just seemed to fit.

Found by the attempt to break [an earlier fix](bug-reserve-too-small-for-its-moves.md).

## Cause

The reserve stopped at that quarter. And the check that copies fit together left out the padding of each step.

## Fix

The reserve always has room for the largest base, and the check uses the same estimate as the reserve.

## Cost

A log with such a ledger preallocates more, and a small disk counts as full earlier.

## Test

`FullDiskReserveTest.theReserveOutgrowsAQuarterOfTheBudgetForOneLargeLedger` and `copiesThatOnlyJustSeemToFitFreeASegmentOrAreNotBegun`.

## What is left

A ledger still moves as a whole, so the disk must hold it twice. Interrupted checkpoints and flushes can still use the reserve up. Under a snapshot or on ZFS zeros reserve no room at all.
