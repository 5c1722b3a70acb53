# What the lost servers had changed since an accepted loss did not always count

## How it showed

Two servers were cut off, and declared lost by mistake. They then confirmed a label, a retention and an undeletion. After the heal the recovered side served without those. It also served without a booking, if the one server that had answered for it was down.

Found by an independent test of [the rule that no rank hides edits](../decisions/edits-on-both-sides.md).

## Cause

A lane notes the time of its latest confirmation only when it answers an edit or a vote.

## Fix

It first did so for a change of a board's labels, deletion mark or retention too. That left the case in which the answering server is down, and the same for a restored cluster's labels and deletions.

Now the log is the record. Every change by a client carries the time that its board's clocks agreed on, and a board's state has that of its last one. At a meeting a server reports the latest in its replicas, including entries that it has logged and never delivered. A restore's own changes of retention carry no time. [The options](../decisions/edits-on-both-sides.md#what-a-replica-that-did-not-answer-knows) are in the decision.

## Test

`HealedPartitionTest.aLostServersChangeCountsAlthoughTheOneThatAnsweredIsDown`, `norDoesAClockThatIsSetForwardDuringARestartHideIt`, and `SuccessionTest.soDoesAnyOtherChangeButNotTheRestoresOwnRetention`.
