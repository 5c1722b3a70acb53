# Copies that only just seemed to fit used up the reserve

## How it showed

A full disk began to copy the ledgers of its oldest segment, ran out of room before the last, and freed nothing.

Found by the attempt to break [an earlier fix](reserve-too-small-for-its-moves.md).

## Cause

The check that the copies fit together left out the padding of each step.

## Fix

The check uses the same estimate as the reserve.

## Cost

The estimate is high, so some copies that would just have fitted now wait for checkpoints.

## Test

`FullDiskReserveTest.copiesThatOnlyJustSeemToFitFreeASegmentOrAreNotBegun`.

## What failed

We also let the reserve outgrow a quarter of the budget for one large ledger. A disk of 45 segments then moved a ledger of 12. But the log of one large board grew to over five times its size, where the guide asks for four (`LargeCheckpointTest`), so that was undone.

## What is left

A ledger still moves as a whole. Interrupted checkpoints and flushes can still use the reserve up. Under a snapshot or on ZFS, zeros reserve no room at all.
