# One replica's history passed for the board's

## How it showed

Three independent tests found that the feed, filters and the retention began at the oldest edit of whichever replica was asked, although its peers had older ones. A watch through a replica that was cut off for seconds got a snapshot in place of edits that both others had.

## Cause

Other members were asked only after a 410, and a request for "the oldest" never gives one. A watcher took an empty page from its peers for the end of the history, also when they were silent.

## Fix

`PeerHistory` says whether the edits that a replica lacks are kept elsewhere, in doubt, or over. [The decision](../decisions/where-a-history-begins.md) has the rule.

## Test

`UnequalHistoriesTest`. `WatchTest.whereTheHistoryEndsASnapshotTakesOver` had required a snapshot for edits that were merely missing. It now requires a stall first, and the snapshot once they are lost.
