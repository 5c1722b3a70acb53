# A resend was confirmed for a move of which a board had lost its share

## How it showed

A move was confirmed, but its client did not get the answer. One of its boards then lost its majority, and its share with it, and the operator accepted that loss. The resend was `confirmed`, at a `seq` that this board does not have.

Found by the outside check of the promises, and confirmed by a tester on real servers.

## Cause

The deciding board repeated the outcome that it remembered, without asking the other boards. A resend that finished an open commit likewise used the `seq`s that were already recorded.

## Fix

A decider confirms a move only on what each voter has told that very attempt. For any `seq` that it merely remembers, it asks the voter whether the part is still there (`ShareCheck`).
The voter passes a read barrier, so a server that was declared lost cannot answer alone. It agrees if its `seq` has not jumped since, or if it remembers the part at that `seq`.

| the voter | the resend is |
| --- | --- |
| has its part, or was deleted | `confirmed`, as the first time |
| has lost its part, has had a loss and forgotten the part, or is written off | `invalid` as `expired`, which sends the client to the histories, or as `settled` if it is |
| is silent | `refused` |

An attempt that may itself have had an effect gets `unknown` in the last two cases.

A voter remembers a part for ten minutes unless its client settles it, so a resend that the contract covers loses its first outcome (P35) only if the loss has made that outcome untrue (P40).
No answer can then keep both promises. `expired` is what the client of a move already got when the loss struck the decider, and it claims nothing false.

## Test

`PartlyLostMoveTest.aResendIsNotConfirmedAfterItsVoterHasLostAPartThatWasConfirmed`, `aResendIsNotConfirmedIfAnotherEditHasTheSeqOfItsLostPart`, `aResendThatFinishesAMoveIsNotConfirmedByTheSeqOfALostPart`
and `aResendWaitsForItsVoterAndIsConfirmedIfTheLossHasSparedItsPart`. The simulator's checker of outcomes now excuses the `seq` of a lost part only for an attempt that was sent before the loss.

## Cost

The resend of a confirmed move takes a round trip and a barrier on each voter, and no write. It is refused while a voter is out of reach or lacks its majority, and by a stalled replica of the decider. It used to be answered at once.
There is a new step between boards, `Verify` (wire 7).

## The attempt to break it

Resends through 25 rounds of true losses on real servers got no false `confirmed`. If a survivor applies its held part at a new `seq`, the move is whole and a resend is `expired`, since the first `seqs` are no longer true. A voter that lost its part and was then deleted still counts as having it.
