# A crowd on one board silenced the watches of other boards

## How it showed

2,000 clients opened a board of 1.2 MB through a server without a replica. Its watchers of other boards got neither edits nor `stalled` for up to 58 s.

Found by an independent test under heavy use.

## Cause

Each new watcher fetched its own snapshot. Those filled the feeds' queues, so every other feed was closed at its next event, and opened again as live.

## Fix

Watchers that ask for a snapshot while one is on its way share it (`WatchSubscriptions`). If the queues fill all the same, a feed begins by saying how far behind its subscriber is.
A subscription that is behind, and whose feeds close for 3 s without progress, is `stalled` until it has caught up (`WatchLag`). So is one whose [events wait in a queue](silent-watch-behind-a-narrow-link.md#a-stall-behind-a-backlog).

## Cost

A shared snapshot may be older than the request for it, and the later edits follow it. The stall needs format 12.

## Test

`LargeBoardsTest.aCrowdThatOpensOneBoardDoesNotSilenceTheWatchesOfOthers`.
