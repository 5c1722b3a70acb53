# Tests that were changed during the work on speed

A model that had written none of the changes read every change to an existing test, checker, planted bug and checking script between `6fbae4d4` and `41ac60f0`. It left out `3536c762`, `6554ce9a`, `0e9dccae` and `QuotaTest`. It ran only the tests that it changed. The other verdicts come from reading.

No test that passed before is now marked as expected to fail. Each new mark is on a new case.

## Weaker, and now stricter

| test or checker | what had been lost | what it checks now |
| --- | --- | --- |
| The torture's `Replay` | It skipped every move that was rejected as `no_such_board` or `over_quota`, and nothing else judged those. A false rejection would have passed. | `no_such_board` needs an earlier deletion of that board. `over_quota` is a violation, since no quota covers the boards of a move. `DoctoredMovesTest` has both cases. |
| The simulator's `TrueDeletions` | `no_such_board` passed if anyone had ever deleted or undeleted the board. | The board must be one of the move's. It must have been purged, or possibly deleted since the move's first attempt. This ran only under `MoveAfterUndeletionTest`, and on no random seeds. |
| `SlowServerTest.itGivesUpItsToken…` | It allowed one view at any time, where it had allowed none. | There is no view while the link is narrow, and none for the token. Only the bypassed server's return may take one. |
| `HistoryHandoverTest.aPauseOfTheNewcomer…` | It no longer asked who ends up with the history. | After a pause of 2 s the newcomer must still be the one that joins. |
| `CatchUpLimiterTest` | The bound for large transfers went from 70 to 75, and the limiter gives 71. | The bound is 71. The test has no randomness. |
| `PauseAtTheLimitTest` | Its first draft asked for 80% of the survivors' share during the pause. Seed 2 missed that, and the assertion was dropped before the first commit. | It asks for 75%. Seeds 1 and 2 give 92.1% and 79.3%. **This only guards against a regression: the 80% is still missed.** |
| The planted bug `newcomer-needs-flush` | It was dropped because its scenario no longer caught it. The rule that it breaks is still needed for a newcomer that was no guest, and had no Java test left. | It is back, with `SwapTest.soIsOneWhoseNewcomerHasNeverBeenInAView`, in which the leaver has been given up. That passes, and fails with the bug. | |

## Where the system got worse

These follow from intended changes. The old tests do not hold, so they were not put back.

- **A long pause of a newcomer wastes its copy.** After 25 s it has been reported down, and another server takes its place. It used to keep its place. No history is lost (`HistoryHandoverTest`).
- **A recovery of the directory can need one more command.** If a drained server has just been swapped out and is then lost with the others, naming it in `accept-loss` is not enough. No board can be made until it is also removed. `QuorumLossRecoveryTest.theDirectoryGoesOnFromANewcomer…` fails without that step, which `docs/recovery.md` describes.
- **A narrow link costs one more view change,** to take the bypassed server back. `RosterChangeTest.aLeaverStandsIn…` fails with its old bound of one further proposal. It allows two, and now also checks the final view.
- **A newcomer that misses the swap's last step serves nothing at first.** `HistoryCopyTest.aServerLeavesOnlyOnce…` lets it learn from the directory that it is a member. It is cut off from all donors meanwhile, so the test still shows that it had the history.
- **A Java watcher sees an ended hold for up to 2 s longer** after a change of server. That is the price of never denying a hold that lasts (`WatchesTest`).
- **Clients retry more often in an outage's first minute.** `RetryPolicyTest` allows 40 attempts in the first 10 s instead of 25, and 60 in the next 50 s, where the old rate allowed 35. The later bound is unchanged. The TypeScript test has no upper bound between 10 and 60 s any more, which remains to be added.

## Justified by an intended change

| test or checker | why |
| --- | --- |
| `CollapseTest.standInsForALostZone…` | The count of views only shows that stand-ins have come, and a swap takes one view instead of two. The author's run had 989 in that interval and 0 in each calm one, so 500 tells them apart. The limit on waits is unchanged. |
| `SickServerTest.aServerThatIsBehind…` | A narrow link must now shed work, and has a test of its own. A delay makes the server lag instead, under the same assertions. |
| `StepSchedulerTest`, and the limiter's case of a server that is behind | The adaptation that they tested is gone. The new counts are exact. |
| `ManyIdleBoardsTest` | Steps take 2 ms so that boards still queue. The assertions are unchanged. |
| `MajorityViews` | It allows a swap of exactly one server, and one guest in a view that changes no roster. Majorities count only the rosters' servers. It does not check that the guest is the intended newcomer. |
| `OneLanePerHost` | It excuses only a lane that is gone and is not in the view, and now checks the view's members too. |
| `RealTimeOrder`, `TrueAnswers`, `TrueHolds` | They leave `no_such_board` to `TrueDeletions`, and only a move may get it. |
| `StandInTest.aStandInThatGetsTheToken…` | Its roster of four now arises only on format 13, where it runs unchanged. |
| `PinnedRosterTest` | It passes on format 14. Nothing shows the old bug on format 13 any more. |
| The models | A read round of a swap's view is excused until its record is delivered. The code has that rule, in `ReadIndexRounds`, but no Java test. |

## As strict, or stricter

- `CollapseTest.aFleetThatIsSaturatedEverywhere…` is exactly that of release `8cc89249`. The simulator under it now gives the scheduler a stopwatch, and charges the same costs.
- `SaturatedFleetTest` holds each of three more seeds to 2.5 s. It used to hold their mean to 3.3 s.
- `UndeletionTest` expects the true answer at once, where it allowed one abort. `UndoAndApplyTest`, `MoveAfterUndeletionTest`, `AbandonedFeedsTest`, `FewerLanesTest` and `ConnectedMajorityTest` have lost marks of expected failure.
- These waited for a roster of four, and now wait for the same step of a swap: `HistoryScenario`, `DrainTest.aMemberIsNotShownAsEmpty…`, `RosterChangeTest.aLeaverThatAsks…` and two cases of `FullDiskAndASecondFaultTest`.
- `Nemesis` excuses fewer fences. `SmokeTest` and the release's checks check more.

## A second review

A second reviewer read the tests that were changed to mend the merged work, and accepted all of them: `FeedPaceTest`, `ManyIdleBoardsTest`, `HistoryWithoutMajorityTest`, a search of the page, the pairing of `no-joint-majority`, `ShutdownAmidMovesTest` and `InDoubtTest`. It ran none. It left these points open:

- `ManyIdleBoardsTest` now shows its limit only for steps that cost 2 ms, and not for a warm server.
- The former set-up of `FeedPaceTest` showed that a far board can stay `unavailable`, which has no test now.
- `ShipTrail.MAX_NOTES` drops the newest bookings without a warning, from 50,000 on.
- A label that was set on a restored cluster before `upgrade finalize` may not count as its change afterwards.

The test of the fixes to losses and wrong answers made five finds, all of which have entries in [the bugs](../bugs/README.md). No tester has tried the speed work, the swaps, or the fixes of those finds.
