# A board that the lost side has made does not count as a change

This bug is open.

## How it showed

Two of five servers were cut off and declared lost. They then made a board with content. After the heal the recovered side was not fenced. It answered 404 for that board, and 201 to another of its name. With one edit of the new board, both sides were fenced as they should be.

Found by an independent test of [the fix that dates changes in a board's log](../decisions/edits-on-both-sides.md).

## Cause

This was read, and not traced. `OwnEdits.onAdmitted` dates a creation or a purge only in a cluster that has been recovered, and the lost side has not been. A board's first message has no time either. The old cluster after a restore probably has the same gap.

## What is left

No fix has been tried. Dropping that condition would also date creations that are refused, so a truly lost server that returns and is asked for a board could fence both sides. It would also add a write to every creation. The better way is to give a board's first message a time, so that each replica reports it as it does an edit's.

## Test

`HealedPartitionTest.aBoardThatLostServersHaveMadeCountsAsAChange` is expected to fail.
