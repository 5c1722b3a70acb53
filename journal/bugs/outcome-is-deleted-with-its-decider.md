# The resend of a confirmed move was 404 after its first board was deleted

## How it showed

An independent test of moves found it, and [the first fix](resent-move-is-invalid.md) covered only the other boards. A client that had missed the confirmation was told that there is no such board, although the ship was booked on the remaining one.

## Cause

Only the decider had the outcome. A voter remembers its own `seq`, and nobody asked it.

## Fix

From format 12 on, a sealed board hands its recent confirmations to their other boards before it is erased (`OutcomeHandover`). They keep them like their own outcomes, and so hand them on in turn. A server that finds the first board deleted asks the others.

Sending all `seq`s with each release would have enlarged every move for the sake of a rare deletion, and the first voter of three is released before they are known. At first each voter got one try, and one that missed it answered `expired`. The simulator soon objected that the edit was only seconds old.

## Test

`TrueAnswersTest.aResentMoveGetsItsOutcomeWhileAnyOfItsBoardsExists` and `aDeletionWaitsUntilAVoterHasTakenOverTheOutcome`. The random simulator deletes boards between moves.

## Cost

A deletion takes one more entry on each partner for every 128 unsettled moves of the last five minutes. It waits up to six minutes for such a partner that is down, full or written off. At first it did not wait for one that is written off, and the resend was 404 once that had returned. Two scenarios in `PartlyLostMoveTest` that delete such a decider now allow for the wait. A move whose first board does not exist is `refused` while another of its boards is out of reach.
