# A restored cluster's edits left service when the old cluster returned

## How it showed

An independent test of suspected losses restored a backup with the default options, and booked a ship. When the old servers started again, the new cluster was fenced, and the old one confirmed a second ship in the same berth.

## Cause

A restore without `--replace` was taken for a trial.

## Fix

Only `--trial` says so now. Without either flag, a restored cluster that has taken a change fences the old one too. See [the design](../decisions/edits-on-both-sides.md#the-kind-of-a-restore).
A trial also no longer fences old servers whose directory is silent.

## Test

`SuccessionTest.neitherServesBesideAnEditedRestoreUntilItsKindIsSaid`, `neitherServesIfSurvivorsWithoutADirectoryHaveGoneOnSinceTheRestore` and `aTrialStopsNoSurvivorsWithoutADirectoryEvenOnTheirSeeds`.
