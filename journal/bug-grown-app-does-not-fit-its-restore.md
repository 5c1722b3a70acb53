# The backup of a user's app did not fit the servers that it came from

## How it showed

Boards of a user's app were grown by edits until three servers were nearly full. Their backup was refused by three servers with the same heap. Nothing was lost.

Found by a tester who tried to break the [fix for restores that outgrow the heap](bug-restore-outgrows-the-heap.md), on real servers.

## Cause

Such a state counted for five times the JSON of its base, and twice the edits since. A restore makes a base of everything, so the same state could count for 1.9 times as much, and a restore has only a quarter more room than edits.

## Fix

The edits count four times.

## Test

`GuardTest.aStateThatItsEditsHaveGrownCountsForLittleMoreOnceItIsRestored`.

## Cost

A busy board of a user's app counts for up to 21 times its JSON instead of 13, so a server refuses edits for lack of memory with fewer such boards than before.

## What is left

An app whose state grows by more than the size of its edits can still need a larger heap for its restore.
