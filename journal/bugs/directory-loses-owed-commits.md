# A loss of the directory halved the move of a purged decider

## How it showed

An independent reading of the journal listed it among the things that a loss of the directory takes. A scenario then reproduced it: a decider was purged beside a voter that was written off, the directory went on from a member that had missed the purge, and the voter returned and dropped its part.

## Cause

[The commits that a purged decider owes](deleted-decider-takes-its-decision.md) are only in the directory. Other servers' mirrors had them, but offered the deletion without them, because many together could overfill an offer.

## Fix

From format 14 on, a mirror offers each such decider in a change of its own, and the directory adds the commits even if it has heard of the deletion first. A voter is told to wait while the recovery awaits any listed server.

## Test

`PartlyLostMoveTest.aMoveIsWholeAfterTheDirectoryHasLostWhatAPurgedDeciderOwes`.

## The rest of that list

- **An old board under a name that was used again** could confirm edits, which left service when its servers were fenced. Both sides are now fenced in that case (`UnlistedServersTest.neitherServesIfThatWordWasFalseAndTheNameWasEditedOnBothSides`). That it serves until they meet cannot be fixed: its servers see only a directory that is down, and boards must work then.
- **Commits, pins, affinities and purged names that no running keeper has** are edits of the directory which `accept-loss` gives up, like any other. Keeping them would take a second copy of the directory in the boards. The promises now name them.
