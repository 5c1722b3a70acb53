# A survivor applied its share of a move that the lost servers had aborted

A move of two boards [now takes three rounds again](../experiments/cheaper-moves.md), and a survivor asks its voter about a decision that is not ratified.

## How it showed

In one of eleven rounds of true losses amid other faults, a move was applied on the board whose loss had been accepted, and not on its other board, which had lost nothing. Its client got `unknown`, and later `expired`.

Found by the outside check of the promises, on real servers. Both causes below were staged in the simulator, and fit that record. The servers' logs of that run were not traced.

## Cause

A member of the deciding board had the decision, and was cut off before anyone else had it. The other members went on without it, aborted the move, and released the voter. They were then lost.

- If the survivor was the sequencer, it had logged the decision. `accept-loss` goes on from the end of its log, since any entry there may have been confirmed, and so applied it.
- If it was a follower, the decision still lay in its queue. It was sent again in the new era, where nothing recorded the abort.

## Fix

A commit takes two entries in the decider's order (`DecisionTable`). The decision holds the decider's own part, and fixes the outcome for every majority. A replica that has delivered it then sends a *ratification*.
Only that applies the decider's part, and only then are the voters told. If the coordinator fails in between, the sequencer ratifies (`InDoubtResolver`).

A decision that an accepted loss finds unratified is dropped. A decision also carries the `seq` at which its attempt began, and has no effect if `seq` has jumped since.

That is safe for three reasons.

1. A ratification in a survivor's log, however uncertain the entry itself is, was sent after the decision had been safe. The lost servers had the same decision, and no majority drops one. So they never released a vote that it names.
2. If the survivor lacks the ratification, then either nobody has applied anything, or the ratification was among the lost entries. The first makes an ordinary abort. The second is a share that only the lost servers had, which [is handled as before](lost-decision-answered-rejected.md).
3. An attempt that begins after the jump first makes sure that no voter still has a hold for the edit (`RejectionCheck`), so it uses no vote that the lost servers may have released.

The other uncertain entries need no rule. On a voter, a commit or a release repeats what the decider had already made safe, and a hold is ended by its reminder.
An uncertain abort on a decider whose lost servers had committed applies nothing, and so is the second case above.

The first idea was to ask the voters before an uncertain decision is delivered. It was not built. A voter forgets a part once its client has settled it, so it cannot tell "aborted" from "applied long ago", and the recovery of one board would have waited for others.

## Test

`PartlyLostMoveTest.aDecisionThatTheLostMajorityHadOverruledIsNotApplied`, `aDecisionThatTheSurvivorCouldNotSendBeforeTheLossIsNotApplied`, and `aSurvivorNeverEndsUpWithTheOnlyShareOfAMove`, which cuts off the sequencer or a follower of either board at every moment of a move.
`StateMachineTest.aCommitIsNeitherAppliedNorAnnouncedUntilItIsRatified`, `aCommitThatALossFindsUnratifiedIsDropped` and `votesFromBeforeALossDecideNothingAfterIt`.

## Cost

A move that commits takes four synced rounds in a row instead of three, and one more small entry on its decider. Its holds last one round longer, and the decider's own part is now held for a round too.
If the coordinator fails between the two entries, the move waits up to 0.4 s more. A decision has one more field (disk format 10). One from an older log commits at once, as it did.

## What is left

A loss that takes a board's share of a move leaves the move half applied, which is what the operator accepts. If that board decided the move, a voter that had not yet heard of the commit drops its share too. Such a move was never confirmed.

## The attempt to break it

On real servers, 18 rounds of true losses of deciders and voters with about 17,000 moves, and 17,000 edits under cuts, kills, wipes, drains and power losses, left no move half applied. One run upgraded from disk format 9 with moves under way. A mistaken `accept-loss` between the two entries was not tried.
