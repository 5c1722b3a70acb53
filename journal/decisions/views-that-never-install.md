# A view that could never be installed

**Decision:** A replica counts as caught up only with the view that its donor worked in, and a sequencer admits joiners even before its view is installed. **Commit:** "group: never leave a view waiting for a flush that another replica could end". **Status:** still holds.

## The problem

`aFlushGoesOnThoughItsCoordinatorCannotReadWhatItDelivered` passed under its own seed and deadlocked under 9 of 500
others. All three replicas were up and connected, and the board refused every edit for good.

1. D and E logged an edit. E delivered it, and a bit of its record then flipped. D never learned that it was safe.
2. D was cut off. E began a view with F, which had to fetch the edit first. E could not read it, and had nobody to
   vouch for a snapshot. So F needed D, and a replica outside the view gives only entries that it has delivered.
3. D returned. It would have learned from E's answer that the edit was safe. But it still had F's standing from the old
   view, chose F as its donor, and got an empty answer. It then counted itself as caught up, and never asked again.
4. E ignored D's request to join, because a sequencer looked for joiners only once its view was installed.

Only seeds in which F's heartbeat reached D before F's new standing took step 3. A paused D suspects nobody when it
wakes, so `aReplicaThatCaughtUpWithAMemberOfAnEarlierViewCatchesUpAgain` takes that step under any seed.

## Options

| option | the original scenario | stale donor | slow flush |
| --- | ---: | ---: | ---: |
| No change | 4 of 100 fail | 100 of 100 fail | 100 of 100 fail |
| Catch up again when a member works in a later view (`SeekingPhase`) | 0 of 100 | 0 of 100 | 100 of 100 |
| Admit joiners before the view is installed (`WorkingPhase`) | 0 of 100 | 100 of 100 | 0 of 100 |
| Both | 0 of 500 | 0 of 500 | 0 of 500 |

We chose both, and neither adds a timer. Either one ends the deadlock, but each mends a fault of its own.

- Without the first, a replica asks to join on the strength of a view that is over. That is what the stale-donor scenario
  then fails on. With five replicas the joiners that are ready might also be too few for a quorum rule, which we
  reasoned and did not reproduce.
- Without the second, a view waits for its slowest necessary member although a replica that holds everything is back. In
  `aViewThatWaitsForASlowFlushAdmitsAReplicaThatCanInstallItSooner` that member has a narrow link, and nothing is damaged.

We did not build a timeout on an uninstalled view. It would abandon flushes that are merely slow, and the next view would
have the same members unless a joiner were ready, which is the event that we now act on.

The price is that a slow member's flush begins again when a joiner is admitted, as it already did in an installed view.

## The scenario was wrong too

It flipped a random bit of E's last write. Under 153 of 500 seeds the bit lay outside the edit's record, E could read the
edit, and the scenario failed on its own premise. It now flips a bit within the record. Its assertions are unchanged.

## Two other suspected stalls

Neither is one any more; [witnesses](witnesses.md) and [standstills](standstills.md) tell how they were fixed. We added
harder forms of each, which passed with no change to the system.

- **Two replicas disagree, and the third needs a snapshot.** The third may also have an empty disk and be out of the view,
  the sequencer may be the wrong one, and another board may have lapped both logs (`DivergenceTest`).
- **A bare majority of five includes a full disk.** The board goes on when the other two return, whether the full disk
  was in the view or had yet to flush into it (`ProgressTest`).

## What is left

If one of three replicas cannot read a delivered edit, a second lacks it, and the third is down, the board waits for the third (`StateTransferTest.twoOfThreeGoOnIfOneLacksAnEditThatTheOtherHasAppliedButCannotRead`).

We built a fix and undid it. After 30 s the first replica recomputed its state's hash, logged that state as a checkpoint, and gave it to the second. But a state that has diverged matches its own hash.
A tester showed in the simulator that a pause of the third replica was then enough for a wrong state to become a checkpoint. No replay can mend that, and its copy would give it two votes against the right state. A wait costs only time, so it is the smaller harm.
`aWrongStateWhoseLogIsUnreadableDoesNotOutvoteAMemberThatWasAway` fails with that fix. A sound one would have to keep the copy from voting until the third has compared it, and has not been built.

## What a review found

Admitting joiners early brought in a new stall. A view that removes a server leaves it out, but that server is on the roster
until the view is installed. It caught up, asked to join, and so began another view change, which left it out again. Each round
restarted the flush of a slow member that the view needed. In `aLeaverThatAsksToJoinDoesNotRestartTheSlowFlushOfTheViewThatRemovesIt`
the view was still not installed after a minute, with every server up. Now only a joiner that is on both rosters is admitted early.

The review found no fault of safety. The early change is an ordinary one: its reports are judged by the installed roster, and it
carries on a change of roster that it finds at the cut. In `testing/spec/roster-change.pml` a coordinator may start at any moment, so the
model covers this. The model checks no liveness, and could not have shown the stall. The bit flip within the edit's record
is stricter than the random one, because the edit is now unreadable under every seed.
