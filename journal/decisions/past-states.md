# A past state is a base on an edit, and a replay from there

**Decision:** now and then, an edit in the archive carries the board's whole state from just before it, which we call a base. A past state is rebuilt from the nearest base, and every hash on the way is compared with the recorded one. Diffs, reverts and tables are built on that, in the gateway.

## The problem

The history said who did what, but could not show the board as it had been. The oldest edits expire, so a replay from a board's creation is not possible, and on a busy board it would take minutes. The feature was allowed to cost ordinary edits 3%, and had to answer in 100 ms for a usual board and 2 s for the largest.

## The options

| Option | Result |
| --- | --- |
| Undo edits backwards from the present | Not built. An edit does not hold what it replaced, and users' apps have no inverse. |
| A second stream of snapshots for each board | Not built. Expiry, copying, repair, backup and restore would each need to keep two streams in step. |
| A base as part of an archived edit | Chosen. Whatever carries the edit carries its base, and a client's page leaves it out. |

## The rules, and why

- **The schedule is in the board's snapshot.** A restart therefore makes no base. Otherwise 20,000 boards would each write one at their first edit after it.
- **Each board's day begins at a time of its own,** and the bytes between two bases vary by a factor of two, for the same reason. Edits expire by those days, so the oldest kept edit has a base. The price is that an edit may stay a day longer.
- **The edits between two bases take 3 to 6 times the state's size,** at least 0.5 to 1 MiB, and at most 16 to 32 MiB.
- **Replays run on the archive's thread,** a page at a time, and take turns with other readers of history. One that takes over 3 s is refused but goes on, and the client's next try takes it over.
- **`asOf` searches the archive's index only where times never fell.** An operator can set a board's time back. Before that point, and in a restored history, it reads every edit.
- **A failed `ifSeq` is `changed`, even on a held board.** The client learns at once that its diff is stale.
- **Tables are read by Apache Commons CSV.** Of 66 variants of one plan's file, as other programs save it, 46 gave the same plan and 4 were refused with their row. The rest differ in content, as by an extra column. Numbers that a spreadsheet had rewritten, such as `007` as `7`, first counted as changes; they now keep their old value.

## What we measured

Three servers and the client shared three cores. The times are over HTTP, in milliseconds, as median / slowest or p99.

| Board | `?seq=` | `?asOf=` | Diff to a past state | CSV |
| --- | --- | --- | --- | --- |
| 200 calls, 29 KB, 16,000 edits (200 reads) | 10 / 26 | 11 / 25 | 14 / 28 | 3 |
| 10,000 calls, 1.5 MB (12 reads) | 192 / 440, later 271 / 643 | 105 / 246, later 142 / 470 | 155, later 549 and 619 | 65, later 96 |
| 16 MB of random notes, 16,000 edits of 5 operations (12 reads) | 1,072 / 1,828 | 705 / 1,197 | 1,379 / 1,381 | 290 |
| The same, with edits of 1,000 operations (12 reads) | 1,080 / 3,872 | 2,306 / 4,149 | 3,850 / 4,106 | 262 |

**The last row misses the 2 s.** Up to 600,000 operations lie between two of its bases, and each one hashes a call of 1.5 KB again. Closer bases would mend that, but each is 12 MB on every member's disk.

Bases took 5 of 2,452 samples in one server's profile, or 0.2%, at 7,500 edits a second on 100 boards for a minute. No run has compared the full load with and without them.

## What we guessed wrong

- Without the upper bound on the bytes between bases, the largest board took 2,623 / 4,730 ms. The bound halved that median and did little for the worst case.
- A slow replay was refused as `overloaded`, so the forwarder started it on each other member too, and ended with a misleading `no_majority`. That refusal is now final for the forwarder.
- A board remembers up to which edit it has no base, so that an old history is not searched twice. A restore that kept its `seq`s set that mark too high at the next edit, and hid the restored bases.
