# A board from a backup without bases had no state as of now

## How it showed

After the restore of a format 12 backup, `?asOf=` with the present time was 410.

Found by an independent test of the operator's tools.

## Cause

The time names the last edit before the restore's jump. That edit has no base, and the present state and the next edit's base were used only if no jump lay between.

## Fix

They are used across a jump if they have that edit's hash.

## Test

`RestoredHistoryTest.aHistoryWithoutBasesStillGivesTheStateAsOfTheRestore`.
