# An idle log that stayed one segment over its budget

**Decision:** The reclaimer is woken when a spare segment has been created, as it already was after a sync. **Commit:** "log: reclaim after a spare segment is created, not only after a sync". **Status:** still holds.

`aWrongStateIsNotCheckpointedWhenTheLogWantsItsSegmentsBack` failed under 1 of 100 seeds, with nine segments on disk where
the budget holds eight. Our first guess was that the board with no witness pinned the oldest segment. It did not: a trace of
the reclaimer under seed 89 showed that the segment was free to go, and that the reclaimer never ran again.

The log exceeds its budget at the moment when a new spare exists, but only a sync or a refused creation woke the reclaimer.
When the disk finished the spare after the last sync, the log stayed too large until the next write. No data was at risk.

The scenario was right and is unchanged. `ReclaimingTest.aSpareThatIsCreatedAfterTheLastSyncStillMakesTheLogKeepItsBudget`
lets the log fall idle after every write, and failed before the fix. We considered no other fix.

## What a review found

It found no fault. Waking the reclaimer only sets its timer, and only while the log has too many segments.
