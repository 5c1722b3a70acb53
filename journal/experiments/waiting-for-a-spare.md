# Waiting for a spare segment

**Decision:** A log that outruns the creation of its spare segments makes its groups wait. It refuses nothing, and does not tell its peers.
**Commit:** "log: wait for a spare segment instead of reporting a disk without room". **Status:** still holds.

**Problem.** Since [batches began in new sectors](../decisions/torn-sectors.md), a log that was more than one segment into its reserve had no room. That state usually lasts
for one creation of a file, but it was treated like a full disk. Edits and fences were refused, tokens were passed, and peers believed it until the next heartbeat.
Four scenarios failed at `0106aaa` on seeds 1 to 200.

| Scenario | Seeds | Cause |
| --- | --- | --- |
| `LargeCutTest` | 122, 200 | Members that had just logged large edits reported no room, and the read's fence was refused. |
| `boardsThatLoseTheirMajorityLeave…` | 162 | D refused two boards' first edits, and then passed their tokens to a server that was cut off. Neither board ever logged an edit. |
| `aJoinerIsServedByAFollower…` | 141 | A reported lack of room led to a view change. The balancer then moved the token, and the scenario took the sequencer for a follower. |
| `aTailOfTwentyBatches…` | 37, 53 | This cause was different, and lay in the scenario. See below. |

**Choice.** `Log.isExhausted` covers only a full disk and a large backlog, and only that is refused or announced. While `Log.hasRoom` is false for any reason,
a replica logs no message and begins no catch-up, and the log wakes it afterwards. This also protects the reserve better, because a follower used to go on logging
until the failure detector's next tick. A creation that keeps the log waiting for a second counts as a stalled disk, as a sync does.

**Not chosen.** These options were not run.

- Announcing the state only if it lasts for two ticks would have left the refusals, and a long burst would still have moved tokens.
- Delaying the sync instead of the logging would not protect the reserve, because the backlog may be as large as two of the three spare segments.

**Two scenarios were changed.** Their assertions and limits are the same.

- In `aTailOfTwentyBatches…` the restarted server could have delivered nothing, and a hash comparison could add three entries to the twenty edits. The tail was then 25 entries,
  and the donor rightly sent a snapshot, because its limit is 24. One edit before the crash now makes sure that the server has delivered the board's first two entries.
- `aTakerThatHasUsedTheTokenIsNotReplaced…` relied on a burst being announced as a lack of room. It now fills the disk. It still fails if the rule that it tests is removed.

**Still open.** The balancer counts a group's entries separately for each view. After a view change it can therefore take one busy group for two, and move its token once without need.

**Evidence.** `SpareSegmentTest.aShortWaitForASpare…` fails without the change. The class's other two scenarios pass with and without it, and guard what the old rule provided.
