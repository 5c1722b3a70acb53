# A crowd of watchers shares one feed

**Decision:** On each gateway thread, the watchers of a board read one queue of encoded events. A crowd is written to in short slices between answers, and beyond capacity its laggards skip to a snapshot.
**Commit:** `64a36028`. **Status:** still holds.

## The problem

An event was encoded once, but the lane posted it, and the gateway queued and charged it, once for each watcher. Answers then waited behind one write for every watcher.
With 5,000 watchers and 2,000 edits a second, the charges for the same bytes filled the common budget, and all connections were closed together.

A write costs about 10 µs, nearly all in the kernel, so one pass over a server's 1,667 watchers takes about 17 ms whatever we do. What can change is who waits for that pass, and whether the other work grows with watchers times events.

## The design

- **Feeds merge.** Every watch starts with its own watch at the service, which finds its snapshot or its history. Two feeds merge when the service hands both the very same edit or snapshot, and neither shows a stall or a hold.
  Equal names and numbers would not do, since a board can be deleted and made again. Nothing under `core` changed.
- **A watcher is a position** in a chain of events, which is charged once. An event costs nothing for a watcher that is already waiting for its write.
- **Crowds go in the background,** in slices of 0.4 ms with rests of 0.2 ms. The rests leave a single core to the protocol thread. A slower pass puts more events in each write, so the load limits itself. We tried no other lengths.
- **Laggards skip only where they would have been closed:** when their backlogs, counted for each watcher, exceed the budget. So a lone slow program still gets every edit, up to its 64 MiB.
  The snapshot comes from an ordinary read, at most once a second. It is used only if the feed has an edit with the same `seq` and hash, and only for a backlog of twice its size.
- **A large message is written in pieces.** Otherwise each socket's buffer would hold a copy of a 16 MiB snapshot.

| considered, and not built | why not |
| --- | --- |
| Merging in `WatchSubscriptions` | It already merges watches, but not `local` ones, and it does not know the gateway's threads. |
| A new watch for each round of snapshots | It may begin at a member that is behind the laggard, or on another board of that name. |
| Skipping after a fixed delay | A program that pauses for a few seconds would lose edits that it gets today. |

## The result

Three one-core servers shared the watchers, which discarded what they read, and another board took 50 edits a second. One more watcher parsed its events. These are p99s in ms, on a quiet 32-core virtual machine.
Each commit ran once, and two figures in a cell are two steps of that run. *After* also has the changes of [gateway-path.md](gateway-path.md).

| watchers; edits/s | another board, before | after | until seen, before | after |
| --- | --- | --- | --- | --- |
| 1,000; 100 | 17 · 13 | 11 · 6 | 17 · 13 | 14 · 10 |
| 3,000; 100 | 65 | 12 | 64 | 28 |
| 500; 2,000 | 17 | 12 | 45 | 33 |
| 5,000; 200 | 104 · 80 | 21 · 12 | 142 · 106 | 77 · 47 |
| 5,000; 2,000 | 1,145 | 25 | 4,998 were closed | 224, and none was closed |

We had expected the last row to need snapshots, but over loopback the parsing watcher got every edit. On a starved machine it got 16 snapshots in 16 s, no edit failed, and it ended up current.

Another run had 360 slow watchers on three of four servers with heaps of 400 MB, while one member was killed and another cut off. They got 2,822 snapshots. None was closed, saw a gap or a wrong state, or stayed behind, and nor did a slowed Java client and TypeScript client.

## What failed

The first version closed a whole crowd for one laggard. Its backlog had spent the budget, so the lane found no room for the next shared event, and dropped it before the gateway could close the laggard.
Shared events now have a small reserve for that crossing (`WatcherCrowdTest.aLaggardThatFillsTheMemoryIsClosedAlone`). If other clients have spent the whole budget, an event beyond a connection's allowance still closes its watchers.

At first every long backlog went to the background, so a large answer got one write for each pass over a crowd. Now only a crowd's events do. The table was measured before that change.
