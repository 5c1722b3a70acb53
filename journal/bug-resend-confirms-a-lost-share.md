# A resend is confirmed for a move of which a board has lost its share

## How it showed

A move was confirmed, but its client did not get the answer. One of its boards then lost its majority, and its share with it, and the operator accepted that loss. The resend was `confirmed`, at a `seq` that this board does not have.

Found by the outside check of the promises, and confirmed by a tester on real servers.

## Cause

The deciding board repeats the outcome that it remembers, without asking the other boards.

## Fix

None, and none was tried. The contract demands both that a resend returns the first outcome (P35), and that `confirmed` means applied on every board (P40). Once an accepted loss has taken a share of a confirmed move, no answer keeps both.
A server cannot know whether the first answer arrived, so it cannot treat the two kinds of client differently. The client is told just what it would have been told had the first answer arrived, and the loss is the one that `accept-loss` warns of.

## Test

`PartlyLostMoveTest.aResendIsNotConfirmedAfterItsVoterHasLostAPartThatWasConfirmed`, which is expected to fail.

## Cost

None.
