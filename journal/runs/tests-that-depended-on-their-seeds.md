# Tests that depended on their seeds

Raising the format to 14 changed the simulator's random draws, and some scenarios then failed with no change of behaviour. Each was run on seeds 1 to 16 at `8cc89249` too.

| Test | At `8cc89249` | Cause | Change |
| --- | --- | --- | --- |
| `ThriftyOrderingTest.aSequencerWhoseMajoritiesAreQuickPassesAPausedFollowerBySooner` | It fails on 2 of 16 seeds. | In the trace of seed 3 the sequencer passed the paused follower by after 5.0 ms, and the other follower then drew one of the simulated disk's rare slow syncs, of 4.9 ms. The test counted both against its 8 ms. | Every hedge must still come within 8 ms, and so must three of the four confirmations. |
| `ShutdownAmidMovesTest.noMoveIsAbortedBesideVerySlowDisks`, which is expected to fail | It passes on 5 of 16 seeds. | One clean stop shows the known bug only about every second time. | It stops six different servers, and so is stricter. It passes since [its bug was fixed](../bugs/slow-disks-put-a-voter-in-doubt.md). |
| `CollapseTest.aMachineThatCannotReadAllItsDatagramsRejoinsBeforeItsCodeIsWarm` | It passes on all 16. | At `f509b86f` it ended with 285 waiting edits on its own seed, against a limit of 50. The cause has not been traced. Later commits pass on seeds 1 to 16. | None. It is a lead for the work on overload. |
| `BackupSwarmTest`, seed 3 | It passes. | A backup now reads each retention before its cut, and so can meet a board that is in doubt. That read has always been refused there like a default read, and the backup repeats it. `TrueHolds` did not list it among the requests that may be. | It is listed. The board must still have held a move. |
| `ShutdownAmidMovesTest.noMoveFailsWhenItsCoordinatorStops` | It passes on 24 seeds. | At `ca4b5539` one move of 120 was aborted on its own seed, as in the known bug with slower disks. It failed again at `3c6f77a9`, and was then traced. | None. [The cause is fixed](../bugs/slow-disks-put-a-voter-in-doubt.md). |
| `HealedPartitionTest.aSoleSurvivorsDeletionCountsLikeAnEdit` | It is newer. | On seed 3 the old side was fenced before the survivor asked it, and so no longer said that it works. The survivor then served, with its deletion, and the old side had no change of its own. The test had required both sides to be fenced. | It requires that of the old side, which is the promise. |
| `SwarmTest`, seed 1457 | It passes. | `give-up-last-write` now begins a new era. A server then got a disk from before that era, and was rightly fenced until `server adopt`. The simulated operator did not know of the era, and so never adopted it. | It now does what the manual says. No check has changed. |
| `CollapseTest.aFleetThatIsSaturatedEverywhereKeepsItsGoodput` | It passes on its own seed, 7, and fails on 1, 2 and 3. | It wants a p99 of under 2,500 ms on quiet boards. On those four seeds the release has 1,910, 4,041, 3,100 and 3,983 ms, and `3c6f77a9` has 2,660, 4,973, 2,351 and 2,276 ms. So the release missed that limit too, and passed by its seed. | It was first replaced by a weaker test with an expected failure, which was wrong: the limit had found a real bug. [That is fixed](../bugs/clients-leave-busy-servers.md), and the test is back with its seed, workload and limits. `SaturatedFleetTest` holds seeds 1, 2 and 3 to the same limits. On 16 seeds the two versions did not differ. |
