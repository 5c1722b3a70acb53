# A watch that was ahead of its board went on without a snapshot

## How it showed

An independent test of the core watched from a `seq` that the board had not reached, and cut the watcher's server off while the board passed it. The watcher got the next edits and `live`, but no snapshot, so its copy was wrong.

## Cause

Only the replica's feed knew that the watch was ahead, and a stalled watch changes its feed twice a second.

## Fix

The watcher's server remembers it (`WatchLead`). It passes on no edit and no `live` until a snapshot has come, and asks for one once the board has reached the watch.

## Test

`StaleKnowledgeTest.aWatchThatWasAheadGetsASnapshotAlthoughTheBoardPassesItDuringACut`, which fails without the fix.
