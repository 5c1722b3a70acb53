# A new history file took the name of a missing one

## How it showed

A server that started without its newest history files numbered new ones from the last that was left. An operator who put the old files back overwrote the new ones.

Found by an independent test of the history's upkeep, as a lead.

## Cause

The folder's listing was the only record of the numbers in use.

## Fix

`LaneRecord` keeps the newest number in the log.

## Cost

Each pack adds a few bytes to the log. The record needs format 12, and is not written while the disk is full.

## Test

`UnreadablePacksTest.filesThatArePutBackOverwriteNoNewerOnes`.
