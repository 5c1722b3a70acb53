# After an accepted loss, half of a new, rejected edit was applied

## How it showed

A voter lost its latest entries. Resends of the lost moves then committed the holds of new edits, which their decider rejected.

Found by the review of `c04ea8f6`.

## Cause

`Commit` and `Release` named a hold by its vote alone, and the loss took the voter's logical clock back.

## Fix

Both steps name the edit too, and a voter ignores a step for another edit. Making the clock jump would not do: timestamps travel between boards, so the lost votes may already lie in any era's range.

A decider that has lost its decision may be asked again for an edit that a voter has applied. It now answers `expired`, which sends the client to the histories, instead of applying that part twice.

## Test

`AcceptedLossTest.aStepOfALostHoldLeavesAloneTheHoldThatHasItsVoteNow` and `PartlyLostMoveTest`. The random simulator now loses entries among multi-board edits too. It excuses only those that were sent before the loss and that the board did not keep.

## Cost

Two new kinds of step, each longer by the edit's name.

## The attempt to break it

On real servers, 135 moves that a loss had cut short were resent among 200 new edits that their decider rejects. None of those was applied, and each resend was `expired`.

The checkers excused too much: any answer at all to any move that was sent before a loss and not kept. That hid [a rejection of a move that a voter had applied](lost-decision-answered-rejected.md).
They now excuse only a move that was in the lost entries, and never a rejection of one that is applied. A confirmation may name only `seq`s that its parts really had.
