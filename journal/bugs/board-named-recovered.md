# A board named `recovered-1.north` took no edits

## How it showed

Its creation got 201, its edits were refused, and backups left it out. Another board with such a name made a backup impossible to restore.

Found by the review of `c04ea8f6`.

## Cause

A board counts as displaced if its name holds its own group's number, and a user's board could get that number by chance.

## Fix

The founders of such a board ask the directory for another group before they begin (`BoardBootstrap`). That needs no new rule in the directory, so old logs replay as before.

## Test

`BoardFoundingTest.aBoardWhoseNameWouldMarkItsGroupAsDisplacedTakesEdits`.

## Cost

None.

## What is left

A board that was made in that state earlier stays so. It has never taken an edit, and can be deleted.
