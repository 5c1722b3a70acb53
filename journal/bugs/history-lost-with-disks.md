# Replacing disks one at a time lost a board's history

## How it showed

After 21,000 small edits, each of three disks was wiped and awaited with `/readyz`. Every server then answered 410 for the earlier edits.

A first fix copied the latest 32 MiB. It gave up after five refusals and at a restart, and neither a move nor a restarted server waited for it.

Found by the outside check of the promises, in the review of `c04ea8f6`.

## Cause

A replica that is far behind gets a snapshot. The history consists of records that point into the replica's own log, so a snapshot has none. Installing one also drops the history that the replica had.

## Fix

Before it logs a snapshot, a replica records on its disk that it lacks history (`CopiedHistory`). Once it has joined its group, it copies all that any member keeps (`HistoryCopier`),
as whole events in dispensable records. The copy is never given up. After a restart or another snapshot it goes on from its last edit. A replica that has replayed its own checkpoint copies too.

Until the copy has ended:

- the group removes no server that could supply it, unless that server is gone (`Group.holdLeavers`), and a server that is leaving still serves it;
- a server that has just started is not ready, whether or not its disk is new;
- a peer that catches up from this replica asks for entries and not for a snapshot, which would drop its own history;
- the replica refuses a page that it lacks, where it used to say 410.

An edit is skipped if every other member says that it lacks it. If one stays silent for 15 s, it is enough that a member which has finished its own copying lacks it, since that member has dropped it for want of room.

## Test

`HistoryCopyTest`, the two tests of history in `StateTransferTest`, and `SurvivorsTailTest.theHistoryBeforeAnAcceptedLossOutlivesItsSurvivor`.

## Cost

A snapshot is followed by all of the board's history, for four boards at a time on a server. A drain, and the readiness of a server that was far behind, take that much longer: at worst as long as it takes to copy the log's budget.
The copies count against that budget, and push out the server's oldest history. While the only members with the history are down, the others stay unready, until those are back or have been replaced.

The ledger of copies has a state. A member's status has one more flag, and there is a new request between servers.

## The attempt to break it

On real servers, a server with 201 boards and 360 MB of history was drained under load in 9 s, and no edit failed or took over 0.14 s. Two more disks were then wiped in turn, and each was ready after 7 s.
All three servers still answered for the first, the middle and the last edit. A wiped server with a disk of 150 MB was ready after 24 s, in which it reported a full disk about once a second.

In the simulator a copy was interrupted by the board's deletion, a member that stayed down, an accepted loss, full disks at both peers, and a second wipe together with a drain. The server was ready within 4 s each time.
A copy [outran a slow disk](history-copy-outruns-its-disk.md), which is fixed. Damaged history, and folders of older formats, were only considered by reading.
