# A late copy of a deletion, a label or an order undid a later change

## How it showed

A server paused for a second with a deletion in its socket. The client repeated it elsewhere, and brought the board back. The server then woke and deleted the board again, which would have purged itself. Labels, `retainDays`, resizes and drains went back in the same way, and a retention that one server had forwarded to another was applied twice.

Found by independent tests of the connectors and of the core, and by a record of clients under faults.

## Cause

A server chose the revision of the marks when it read the request, so a late copy always named the present one. The retention and the operator's orders had no condition at all. The estimate of a request's arrival also left out the time in the listener's queue. A first repair took a short pass of the listener for an empty queue, and missed one request in four, because Netty accepts one connection in each pass.

## Fix

Every such change names [a revision](../decisions/revisions.md), which the board or the directory compares in its own order. The audit log has such a copy as `overtaken`; at first it said `done`. A server that has yet to join now refuses these requests, where it had said that `requireAt` needs an upgrade.

## Test

`LateCopySwarmTest` fails on most of its 100 seeds without the guard. Its seed 57 once failed with the guard too: the simulator let minutes lapse for the replicas, but not for the request that waited in a paused server. It now counts them for both. `PausedServerTest` has real sockets. `OtherRequestsTest`, `other-requests.test.ts` and `RequestGuardsTest` cover the clients.

## What is left

A plain HTTP request that a proxy has held looks new, unless it names a revision. `vouch`, `accept-loss` and `adopt` must work without the directory, so they are only refused if they have lain in a server's socket.
