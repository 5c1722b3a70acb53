# Torture's experiments, and its exact time limits

**Decision:** Long pauses, clock jumps and accepted losses each run on a small cluster of their own, with a list-append workload, and torture checks each promised time as it is stated. **Commit:** "torture: add long pauses, clock jumps, accepted losses and torn writes". **Status:** still holds.

## The problem

Torture kept all 44 checks at `6a7a74d`, and yet four defects were then reproduced on real processes. It made none of the
faults that expose them. It also added a second to every promised time, so the 2 s refusal was checked as 3 s.

## Options

1. **Make the new faults in the main cluster.** The main checks assume one history for each board, clocks within 5 s, and a
   fleet that becomes whole between episodes. Each new fault breaks one of these, so many rules would have needed exceptions, and an
   exception can hide a defect. A pause of ten minutes would also have blocked every episode that needs a whole fleet. This was not built.
2. **Give each fault its own cluster and a simpler checker.** This was chosen. Every edit appends its number to a list in a JSON
   document, so one read shows a board's whole history, even after a restore or a state transfer has dropped its events.
   The price is a lighter load, 5 to 70 edits a second over HTTP, and no watchers.

Torn writes and a pause of 20 to 25 s break no assumption, so they run in the main cluster. After kill -9 nobody outside can tell whether the last
sector had been synced. Damaging it on every server would destroy confirmed edits unlawfully, so only one disk is torn at a time.

## What they find at 6a7a74d

| check | result on the unfixed server |
| --- | --- |
| LONG_PAUSE | After a pause of 802 s, edits were applied a second time in six places, by WebSocket and by HTTP, also from a connection that the client had closed. Pauses of 222 s and 343 s found nothing. |
| CLOCK_JUMPS | After one jump of 30 days, all 87 requests still failed a minute later: after the jump, after a restart, and after a restore. |
| DIRECTORY_LOSS | `hamburg` showed the state of `rotterdam`, `rotterdam` stayed 404, and `bremen` was made a second time. |
| CUT_OFF | `status` called a working board `no_majority`, and `accept-loss` erased it. |
| BOARD_LOSS, torn writes | Both passed. The stale former member of seed 80823 is reproduced only in the simulator. |

## Limits that became stricter

| check | before | now |
| --- | --- | --- |
| REFUSAL_TIME | 3 s, single-board edits only, and not in a cut's last second | 2 s, also multi-board edits at their decider, and every edit answered before the heal |
| STALL_NOTICE | 6 s | 5 s |
| REFUSALS_END | 4 s | 3 s |
| HAND_OVER | 27 s | 26 s |
| ANSWER_TIME | 1 s of allowance; no commands | 250 ms; also commands, and `status` within 3 s |
| EXPIRY | Edits ten minutes ahead | Also 70 s and 50 s ahead |
| ANSWERS | | A refused edit carries `retryAfterMs` |

## What failed, and wrong guesses

- The first long pauses ended after 25 s. The shell that had started torture in the background exited, and the kernel resumed the
  stopped server and hung it up. The experiment now fails to run if its server is no longer paused at the end.
- CUT_OFF first demanded that a board keep working even when all its replicas are behind a partition, and the fixed server failed that.
  No server on the operator's side can tell such a board from a dead one, and the promise for that case is that the copies are set aside.
  The rule now demands a salvaged copy from each of the three servers, and every confirmed edit in the longest. It is unchanged for a
  board that any server of the asked side reaches.

## What a review of CUT_OFF found

The new rule matches the promise. It excuses a 404 only for the board behind the partition, and only if the command was taken. Each of the three
copies must be a prefix of the longest, which is judged like a last read. The review read the code and did not run torture. It found two gaps:

- The same change stopped multi-board edits and late resends for the whole experiment, although only its last part can lose anything. The first two parts
  therefore run under a lighter workload than before.
- When s1 reaches no replica but other servers do, the promise says that the command is refused. The check requires only that the board survives.

Both gaps are closed. Multi-board edits and late resends run through all three parts again. Every `accept-loss` that must be refused, now including the
one for `unseen`, needs an explicit refusal, where a timeout used to pass as well.

The restored load needs one exception, because [a loss may leave a multi-board edit half applied](../../docs/fleet.md). The erased board may differ from the
others on an edit that was neither confirmed nor rejected, and that was still being tried after the command was sent. `DoctoredExperimentsTest` shows
that an earlier edit and a confirmed one are still caught.

A second review read these changes and found them right. It did not run torture. The rule for refusals is stricter. The exception covers only the erased board and only
edits that the lighter load never sent, and such an edit must still be on all or none of its other boards.

## A survivor's log is not always a prefix

On a starved machine, BOARD_LOSS once failed although the system had kept its promise. The sequencer s4 logged an edit at `seq` 125, and was killed before any
other replica had it. The next view gave 125 to another edit, and confirmed the first one at 136. When that view's disks were lost, the board went on from
s4's log, with the first edit at 125. The checker had assumed that an edit which was confirmed before the loss is either at its `seq` or missing.

Such an edit now counts as part of the lost suffix, but only if it lies after everything that the survivor is known to have applied, and before every edit that
was first sent after the survivor died. `DoctoredExperimentsTest` shows that an edit on the wrong side of either bound is still caught. The failed record passed with an earlier form of this rule,
whose second bound was the time of the loss. It does not hold the time of the survivor's death, which [a review](../runs/independent-reviews.md) added.
