# A watch behind a narrow link got neither its snapshot nor `stalled`

## How it showed

Behind a link of 500 kB/s or less, watches got neither edits nor `stalled` for 8 to 15 s while their boards went on (P53).
In simulated time we then saw that a watch which begins on a minority side gets nothing at all, for as long as the partition lasts, if its snapshot takes over half a second to cross the link.

Found by the outside check of the promises, and by a developer who followed that up.

## Cause

The first silences need no more than a link that carries less than the boards produce. In the simulator, a replica behind 20 kB/s showed no edit for 12.7 s. Its server was still in touch with the majority, so no `stalled` was due,
and when the majority was lost it told its watchers in 0.4 s. We did not show that this is what happened in the check.

The second is a loop. A subscription whose feed is stalled looks for a live one after 500 ms. That time began when the feed opened, so the feed was dropped before its snapshot, and the `stalled` after it, had arrived. The next feed began the snapshot again.

## Fix

Until its watchers know of the stall, a subscription keeps a stalled feed (`WatchSubscriptions`). The replica's own `stalled` then starts the pause, as it always did.
A replica sends that event unless it is working again or closes the feed, so the subscription cannot stay with a stalled one for good.

## Test

`WatchStatusTest.itAlsoGetsThemBehindANarrowLink`.

## Cost

If the majority returns to another member while such a snapshot is on its way, the watch moves there only after the snapshot has arrived.

## A stall behind a backlog

A server without a replica learned of a stall from its feed, behind the events that are already queued for it: up to 4 MiB on each of four streams. Its watchers get old events meanwhile, or none if those are other boards'.
With 700 kB of edits a second for 18 s, `stalled` came 9.5 s late behind 500 kB/s, and had not come after two minutes behind 100 kB/s. Nothing is lost.
`WatchStatusTest.aStallIsReportedInTimeBehindABacklogOfEvents` shows it.

The end of a feed could overtake its events, but a feed that has overflowed is already closed at its source, so nobody there would report the stall. And the answers to the search that follows wait in the same queues.
A timeout in the subscriber would report stalls of boards that work, and would make the directory's mirrors change their source whenever they are behind. 
So from format 12 on, the source sends `Delayed` on the stream for calls once a feed's message has waited for 1.5 to 3 s, even if it has closed that feed (`FeedDelays`). The watchers are `stalled` until they have caught up. The directory's mirrors are not told.
The cost is that a page behind such a link is read-only while it is behind, even if its board works.

A watcher that already knows of the stall, and needs a snapshot that is as slow, gets it only once a member is live again.

## The attempt to break it

A tester read the paths that feed a watch, and found [another silent watch](silent-watch-before-the-first-view.md), which is fixed. Narrow links were not tried again.
