# An heir claims its proof

**Decision:** from format 12 on, a deposit is only a record in the depositor's own log, which names one peer's process as the keeper. The heir asks that process until it is answered, and the keeper always names the lineage that asked first.

## The problem

[The first design](restart-beside-a-dead-server.md) moved the proof in two messages, and each sender forgot it before the receiver had it. A cut or a crash at either moment [lost it](../bugs/proof-lost-in-its-handover.md).

## The options

| Option | Result |
| --- | --- |
| Wait longer for the keeper's receipt | It narrows one window, and makes every such stop slower. Not built. |
| Keep the mark valid beside the deposit | Two heirs (`DEPOSIT_KEEPS_MARK`). |
| Keep both messages, and add a claim for the depositor's own lineage | It would leave a cut that is followed by a reboot, and there would be five messages. Not built. |
| **Send nothing at the stop, and let the keeper answer claims** | Chosen. The keeper never needed the proof. It only has to choose one heir, and remember its choice for as long as it runs. |

## What the model found

`proof-handover.pml` was written before the code, and broke three drafts.

1. A copy of the files can have the deposit's record before the mark has passed it, and a log without the record can then still inherit. So the record is at first reserved for its own lineage, and a second one opens it. The first draft gave up the proof's place with the first record, and a copy of it took a `vouch`.
2. The second draft let any process of the lineage write the second record. That erased the place which a `vouch` had just logged (`HEIR_RELEASES`).
3. In the third, the original lost its second record with the power, while a copy had it and claimed. The original still named its own place, and took a `vouch`. The answer therefore says where the heir is, and a loser logs that.

The last rule also closes a gap of the first design, in which a second copy could be vouched for after the first had got the proof.

## What is left

A keeper that restarts has forgotten its answers, so the deposit needs a `vouch`. Logging them would help only if the depositor knew the keeper's lineage, and naming it by a view number lets a replaced keeper and its successor both answer.

If a process has met no peer since its start, its proof stays with the mark, and does not outlast a reboot. `LostProofTest` has that as an expected failure. It could name a keeper from its last view, but it cannot tell two futures apart.
In one, the machine reboots and that keeper lives, so only a deposit helps. In the other, the keeper is dead and the third member returns, so only the mark helps. Keeping both allows two heirs (`DEPOSIT_KEEPS_MARK`), so one future must wait.
The mark is kept, because a lost mark needs only a `vouch`, whereas a deposit with a dead keeper needs `accept-loss`.
