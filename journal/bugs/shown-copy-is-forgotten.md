# A kept copy that had just been listed was forgotten when its server died

## How it showed

`status` listed a new copy, and its server was killed at once. The copy was then in no list, and a backup succeeded without it.

Found by an independent tester, on real servers.

## Cause

A server answers for its copies at once, but told the directory only after a second.

## Fix

A request for the list makes it tell the directory first (`CopyReporter`).

## Cost

Without a directory, such a list takes 250 ms longer. A copy can be recorded before it has been read through. If its server dies just then, backups are refused until it returns or is removed.

## Test

`KeptCopySafetyTest.aCopyStaysListedIfItsServerFailsAsSoonAsItIsShown`.

## What is left

A copy that nobody has listed is still unknown for its first second, and so is any new copy while the directory does not answer.
