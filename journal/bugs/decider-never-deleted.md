# A board whose partner had lost edits could never be deleted

## How it showed

After `accept-loss` on a voter, the deletion of its decider never finished. Backups and drains then waited for that board for ever.

Found by the review of `c04ea8f6`.

## Cause

A decider kept its record of a commit until the voter sent its `seq`, and a voter that had lost its part never did.

## Fix

The decider's sequencer asks for any `seq` that has been missing for five to ten seconds, or for a second if it is being deleted (`ReceiptCollector`). If the voter has neither the hold nor its `seq`, the record is closed, and resends are answered `expired`.
A voter that was deleted counts the same, once the decider is being deleted. For one that was written off, and may come back, the decider [leaves the commit with the directory](deleted-decider-takes-its-decision.md).

## Test

`PartlyLostMoveTest.aDeciderCanBeDeletedAfterItsVoterHasLostItsPart` and `aDeciderCanBeDeletedAfterItsVoterWasGivenUp`.

## Cost

A decider whose voter was given up asks for it once in five seconds, until it is deleted.

## The attempt to break it

On real servers, a voter lost its parts of 135 committed moves, and later had a second loss. The decider was then deleted, and backups before and after that succeeded.
