# Every scenario must hold on any seed

**Decision:** `testing/sim/scenarios` runs every scenario on a range of seeds, and a scenario that fails on any of them shows a defect in the system or in its own arrangement. **Commit:** sim: run every scenario on a range of seeds. **Status:** still holds.

## The problem

Each scenario ran on one seed. A review ran some on other seeds, and found a board that stalled for good in a scenario
that passed in every build. A scenario that passes on one seed proves little, and breaks for no good reason
when an unrelated change shifts the timing.

## How the seed is replaced

The property `tessera.seed` replaces the seed where a fleet, a log or a test network is made, so a new scenario takes part without
any work by its author. The property belongs to the process, so the script starts one JVM per core. We considered making each
scenario a parameterized test, but that would change about 700 tests, and a new one could be left out by mistake.

Our first version gave every test network of one run the same seed. A test that compares two seeds failed at once, and the 100 seeds of
`LinkPropertiesTest` had become one. The chosen seed is now combined with the scenario's own.

One seed costs about 57 s of CPU, averaged over ten seeds in each JVM. The first run of 200 seeds, and a second of 60, had failures in 14 scenarios.
Two of them, in `StateTransferTest` and `DivergenceTest`, were investigated separately. The others follow.

## Defects in the system

Each has a test of its own that fails without the fix. The scenarios that found them are unchanged.

| Found by | Cause | Fix |
| --- | --- | --- |
| `itsSendersDoNotFloodIt`, 4 of 200 | Each acknowledged datagram shortened the pacing gap by a twelfth. A narrow path passes small datagrams and drops full ones, so a mix of both kept the gap far too short. | The gap limits bytes per second. While loss is heavy, an acknowledgement counts by its size. |
| `aFullDiskStillTakesViewChanges…`, 1 of 200 | The log learns that the disk is full when a spare segment is refused. If the refusal was slow, edits had used up the reserve by then. | The log has no room for edits while it is over a segment into its reserve. [The work on sectors](torn-sectors.md) met the same race. |
| `aMissingLastSegmentIsNotTakenForTheEnd`, 2 of 200 | The log wrote to its newest file when the next spare was late. Nothing showed the loss of that file. | A segment is written only once its successor exists, unless the disk is full. |
| `LinkPropertiesTest`, 7 of 200 | Half a message from a dead peer kept the timer that puts idle links away running for ever. | The timer rests until a link is used again. |
| `boardsAreSpreadOverZones…`, 1 of 200 | Placement levels each zone by itself, so servers of different zones can differ by two replicas. Spreading moved a board for a difference of two, in a new fleet. | A move between zones needs a difference of one more. |

`aServerThatAnswersWithACopyIsNotLost` was added later and failed on 4 of 8 seeds, because a refusal named whichever server had answered first. It now names the first by name.

### The pacing gap

The failures were only just over the limit of 160 kB, so the limit looked too tight. It was not: most seeds resent
about 45 kB, and a third resent three times as much. These are the options, on 200 seeds of that scenario, and on a test network
where one small message follows another after a narrow path has widened.

| option | resent in 2 s: median | worst | small messages after widening |
| --- | ---: | ---: | --- |
| as it was | 49 kB | 165 kB | wait up to 91 ms, for 1 s |
| acknowledgements count by size while loss is heavy | 38 kB | 54 kB | wait up to 93 ms, for 5.8 s |
| the gap is in proportion to the size, and acknowledgements always count by size | 39 kB | 55 kB | the first waits 71 ms, and the rest up to 7 ms, for 0.8 s |
| **the gap is in proportion to the size, and acknowledgements count by size while loss is heavy** | 39 kB | 55 kB | the same, for 0.7 s |

We chose the last. With the one before it, by our reasoning, light random loss of small datagrams would lengthen the gap faster than acknowledgements shorten it.

### A mistake on the way

Our first rule for the reserve said that a new log had no room until its spares were made. A wiped server then waited a second before it caught up. No test failed; we noticed
because a scenario caught a planted bug less often. The wait had a cause of its own: a replica could see a lack of room that ended between two ticks of the failure detector, and
was then never told of its end. The detector now shows the value of its last tick.

## Scenarios that were wrong

In each, the system was right, and the arrangement had not reached the state that the scenario is about. No limit or expected result was relaxed.

| Scenario | What happened on other seeds | Change |
| --- | --- | --- |
| `aHoldWhoseDeciderIsDeletedBeforeItHearsIsReleased`, 24 of 200 | Another member than G sent the vote before G held. The decider committed, and rightly delayed its deletion. | The cut comes when any member holds, and the scenario asserts that nothing was committed. A new scenario covers the committed case. |
| `recheckKeepsAStaleReportAndAWipedDiskFromLosingAnEdit`, 5 of 200 | D's first proposal failed as its links came back one by one, or another member proposed. The view was then not below 6. | D's links are held and not cut, and F restarts after the others are back. With the planted bug `skip-recheck` it fails on 200 of 200 seeds. Before, it failed on 194, five of them for its arrangement. |
| `aPausedServerIsFedFromWhereItLeftOff…`, 11 of 200 | The watch began on a member that lagged, as the API allows, so it also showed the edit from before the pause. | It counts the 1,200 edits from the pause on. |
| `aLocalWatcherIsToldWhenARestartedReplicaCannotCatchUp` and `aBoardThatWaitsForALostDiskGoesOn…`, 1 of 260 each; later also `aServerThatAnswersWithACopyIsNotLost` | The server crashed 3 ms after the board was made and before its first write of it was synced. It restarted with no copy. | The fleet settles before the crash. |
| `aFoundingThatMayYetBeGivenUpIsNotListed…`, 1 of 200 | D heard of the group from a peer and was cut off before the directory told it the name, so it listed nothing. | The peers' messages to D are held until the cut. |
| `aRestoredCopyMovesBoardsExactlyAsTheOriginal`, 99 of 200 | As many moves were under way as the pacing allows, so the review that must be applied had nothing to do. | Half of the moves are finished first. |

## What an independent review found

The review found no wrong answer and no new stall. It read the five fixes to the system, and agreed that each changed scenario had been wrong.
With their rules removed from the system, the new forms of the recheck and founding scenarios failed on 20 of 20 fresh seeds.

Letting the fleet settle before a crash had left one real case untested: a founder that crashes before it has synced its new board. That is within the promises, because a majority
has synced every confirmed edit. But such a founder counts as a lost disk for progress, so if a second of three servers is gone for good, the board needs `accept-loss` and not `vouch`.
Two scenarios in `QuorumLossRecoveryTest` now arrange this on purpose, and show that the confirmed edit is kept both when the other server returns and when its loss is accepted.

A full disk can still lose its newest segment file unnoticed. What remains is a state that the disk once had, so this is the one old disk that each group tolerates, and we left it.
If a checkpoint had moved to that file and its old segment was deleted, recovery does report damage. `LogRecoveryTest` has a test for each case, and [the promises](../../testing/torture/promises.md) now state both assumptions.

## Three later failures

The next run of 200 seeds failed in `itGivesUpItsTokenUntilItHasLongBeenWell` (seeds 2 and 140) and in `aJoinerIsServedByAFollowerAndEntersOnlyWhenItIsLevel` (seed 85).
We suspected the new pacing, which was wrong. All three began with the new rule for the reserve: a burst that outruns the creation of segments
leaves a healthy disk without room for one tick of the failure detector.

| Seed | What happened | Change |
| --- | --- | --- |
| 2 and 140 | The slow server's successor ordered the backlog in one burst, lacked room, and passed the token straight back to the slow server. | A token that must leave goes to a slow member only if no other can take it. |
| 140 | The followers heard of the lack of room before the taker's acknowledgement of the pass. They took the token for stranded, and changed the view. | A token is not stranded once an entry follows the pass, because only the taker can have ordered it. |
| 85 | D lacked room while the scenario filled the board, and rightly passed the token to E. The scenario then took E for a follower. | The arrangement waits until the token is back at D. Its assertions and limits are unchanged. |

Both changes to the system have a scenario of their own that fails without them. For seed 140 we first let a stranded token wait 500 ms, as a starved sequencer does.
That broke the limit of 100 ms in `aTokenIsNotLostWithATakerWhoseDiskFillsAsItIsPassed`, so we took it back.

A review found no fault in these three changes. A sequencer without room orders nothing, so the member that is not slow catches up and takes the token.
A taker that has ordered an entry holds the token and can pass it on itself. The changed arrangement only waits for the state that its scenarios always assumed.
The two new scenarios and `aJoinerIsServedByAFollowerAndEntersOnlyWhenItIsLevel` pass on seeds 1 to 40.
