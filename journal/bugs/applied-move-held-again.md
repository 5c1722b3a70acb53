# A confirmed multi-board edit was held again

## How it showed

A board listed as `pending` an edit that it had applied, rejected others as `held`, and fell into doubt while the decider was out of reach.

Found by the outside check of the promises, in the review of `c04ea8f6`.

## Cause

A voter forgot an edit once the decider had its `seq`, so a late request for a vote made a new hold.

## Fix

A voter remembers each part that it has applied, in its table of outcomes, until the client has settled it or ten minutes have passed (`AppliedParts`). It votes no on a late request, and holds nothing.

## Test

`StateMachineTest.aVoterDoesNotHoldAgainWhatItHasAppliedThoughItIsRestored` and `aBoardThatOnlyVotesForgetsItsPartsInTime`, and `MoveTest.aLateDuplicateOfAnAppliedPartIsNeitherHeldNorApplied`.

## Cost

A voter remembers one outcome for each part, as a decider does. A release carries clock readings. The late request of an edit that was *rejected* is [another bug](held-by-a-rejected-move.md).

## The attempt to break it

The memory of parts was reviewed against `settled`, restores and the replay of old logs, and nothing was found. It ends after ten minutes, so [a decider does not rely on it](lost-decision-answered-rejected.md) for older edits.
