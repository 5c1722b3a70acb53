# The backup of a user's app did not fit the servers that it came from

## How it showed

Boards of a user's app were grown by edits until three servers were nearly full. Their backup was refused by three servers with the same heap. Nothing was lost.

Found by a tester who tried to break the [fix for restores that outgrow the heap](bug-restore-outgrows-the-heap.md), on real servers.

## Cause

Such a state counted for five times the JSON of its base, and twice the edits since. A restore makes a base of everything, so the same state could count for 1.9 times as much, and a restore has only a quarter more room than edits.

## Fix

None. Counting the edits four times was tried, and cured this. But a tester then showed that boards which never grow could refuse their edits for good, and that an upgrade pushed a healthy cluster into that state.
Edits leave the count only when an accepted edit makes a new base, and at the limit none is accepted. That is worse than a restore that asks for a larger heap, so the change was undone.

The same trap exists with the present count, once the JSON of such boards exceeds a thirteenth of the limit, and a larger heap ends it. A fix for both would let a board that is short of memory log a new base. That has not been tried.

## Test

`GuardTest.aStateThatItsEditsHaveGrownCountsForLittleMoreOnceItIsRestored`, which is expected to fail.

## Cost

None.
