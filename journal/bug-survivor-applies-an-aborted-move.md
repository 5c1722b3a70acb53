# A survivor applies its share of a move that the lost servers had aborted

## How it showed

In one of eleven rounds of true losses amid other faults, a move was applied on the board whose loss had been accepted, and not on its other board, which had lost nothing. Its client got `unknown`, and later `expired`.

Found by the outside check of the promises, on real servers. The cause below was staged in the simulator, and fits that record. The servers' logs of that run were not traced.

## Cause

The deciding board's sequencer logged the decision, and was cut off before anyone else had. The other members went on without it, aborted the move, and released the voter. They were then lost.
`accept-loss` goes on from the end of the survivor's log, since any entry there may have been confirmed, and so applies the decision.

## Fix

None yet, and none has been tried. Before a survivor delivers a decision that it does not know to be safe, it could ask the voters whether they still hold their parts or have applied them, and log the answer.

## Test

`PartlyLostMoveTest.aDecisionThatTheLostMajorityHadOverruledIsNotApplied`, which is expected to fail.

## Cost

None.
