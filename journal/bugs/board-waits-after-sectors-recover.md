# A board stayed catching up after all its sectors had recovered

## How it showed

The checks found it. `RecoveredSectorsTest.anySectorsMayFailAndRecoverAmidCrashes` failed on seed 1, and on no other of 600. Two members made kept copies of their replicas instead of taking them back, so the board had no majority.
It first showed at `8f102a20`, which was wrongly suspected: the fault is in code that this commit did not change.

## Cause

A recovery that meets damage records which changes it has skipped. If a later recovery skips that record too, the record is void. `LogRecovery` decided this from the oldest record to the newest, and forgot a void record at once.
But a third recovery can skip the second one's record, and build on the first. The first then holds again. Without it, a log that could be read in full gave other content than its last recovery had found, and counted as damaged.

## Fix

The records are collected, and judged from the newest to the oldest. No format changes, and nothing is slower.

## Test

That seed, which `./check` runs, fails without the fix.
