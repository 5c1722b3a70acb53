# A watch that resumed far back was closed as too slow

## How it showed

A client that had missed 150 MB of an idle board, and read at 100 Mbit/s, was closed as `too_slow` nine times.

Found by an independent test on real servers.

## Cause

The replica read the next page of history as soon as it had passed on the last, so the server itself made a backlog of 64 MiB.

## Fix

After 256 KiB of events the gateway pauses the watch, until the socket has taken them (`ServiceWatch`). A paused `BoardWatcher` reads no further page. A server without a replica passes the pause on in a message of format 12.
Subscriptions that are catching up no longer merge, because a fast reader that overtook a slow one would drag it along.

Two designs needed no new message, and were rejected. If the gateway cancelled the watch and began it again, it might continue on another board of the same name.
If a forwarding server dropped its feed at each pause, the replica would forget how much ground the watcher has lost, and would never replace its backlog by a snapshot.

## Cost

Two small messages for each 256 KiB of a remote feed that has one watcher. Watchers that resume from the same place each read their own pages.

## Test

`SteadyReadersTest.aWatchThatResumesFarBackIsNotClosed`, whose stand-in for the service now obeys the pause, and `PacedWatchTest`.

## What is left

A watch through a server without a replica is paced only once format 12 is in force. Each watcher could hold a page of 1 MiB, so hundreds that resumed at once filled a small heap's room for unread events. While that room is tight, a window is now 16 KiB, and a page ends at a pause (`SteadyReadersTest.hundredsOfWatchesThatResumeAtOnceAreNotClosed`, `ReaderBudgetTest`). The rest of the page is read again. A replica on another server does not know of the shortage, and still sends whole pages.
