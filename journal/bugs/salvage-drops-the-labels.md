# A salvaged board lacked its labels

## How it showed

A board that was restored from the file of `salvage --out` had no labels.

Found by reading the code.

## Cause

Labels are saved with a backup's origin, and that file had none.

## Fix

It has one if the board has labels. The deletion mark is left out, because a purged board is salvaged in order to be used. Releases before labels refuse such a file.

## Test

`OpenLossesTest.aSalvagedBoardHasItsLabelsAndIsNotDeleted`.
