# The cost of an edit on a board that is not in the CPU cache

**Decision:** Delivering an edit touches and allocates as few objects as possible: a client's outcomes live in one
reused array, and 16 history notes share one log record. **Commit:** `9e1d6ba`. **Status:** partly superseded by
[progress-feeds](../decisions/progress-feeds.md): a minimum gap between a busy board's checkpoints, which was rejected here, was
added later. [wrong-clocks](../decisions/wrong-clocks.md) changed how outcomes expire.

**The problem.** At the peak load a server delivers about 90,000 edits a second to 10,000 boards. Nearly every object
that a delivery touches has therefore left the CPU cache, and the garbage collector copies every object that the
delivery creates and keeps. A profile attributed 18% of the protocol thread's time to the board and the log, with no
single hot spot.

All figures here are from a machine that was busy with other work, mostly beyond its cores. Only ratios
and counts mean much.

## What a delivery touches

To compare variants, 30,000 boards with a trivial app, no log and five clients each took edits at
random. The variants ran by turns in one JVM. Median CPU time per delivery, in three runs:

| variant | ns |
| --- | --- |
| at the start | 3,310, 3,180, 3,370 |
| outcomes in one array, a lazy expiry queue, notes in sheets | 2,040, 1,770, 2,110 |
| and the floor's trail only where edits come in (**kept**) | –, 1,750, 2,040 |
| and a 32-slot cache in front of the map of clients (dropped) | –, 1,780, 1,940 |
| and reading all of the board's parts first, so that their misses overlap (dropped) | –, 1,580, 1,870 |
| the second row, with no outcomes at all, as a bound | 1,360 |

- **Outcomes.** A client had four arrays, which were made anew every other edit, and moved in a
  `TreeSet` whenever its expiry did: on a quiet board, at most edits. Now it has one array that it
  reuses, and stays filed under its old expiry until that comes up.
- **History.** A note per edit was a second record in the log, with its frame and its place in an index.
  Now a record holds 16; see [history](../decisions/history.md).
- **The record index** grew by copying. Now it adds chunks of 32 places.
- **Tickets** come back in order, so a queue does for a linked map.
- The last two tricks in the table bought about 0.2 µs together when *every* board is cold, which is 2%
  of a delivery's budget, and went out again.

With three real servers and 10,000 boards, the board and the log fell from 18% of the protocol thread to 14%,
the rest of the code being the same.

## Stalls

Two gauges asked every board at each scrape, and freeing a segment visited every ledger. The gauges
are now kept as sums. A ledger forgets reclaimed records when it is next read, and each freed segment
sweeps a 64th of them. Reclaiming asks for two checkpoints a step, not eight. These were found by reading
the code; the stalls were not timed.

## Checkpoints

A checkpoint of a berth plan under the bench is 34 KB, and one is due after four times as much in
entries: 26% of the log's bytes. Making all of them rarer would lengthen a restart, which replays what came
after each. But a few busy boards make most of the checkpoints and little of the replay. So we tried
letting ten seconds pass, unless a group has logged 16 times what is due. With 2,000 boards at 15,000 edits a second:

| | entries per checkpoint | checkpoint bytes per entry | all bytes per entry |
| --- | --- | --- | --- |
| as it is | 356 | 86 | 362 |
| with the gap | 540 | 56 | 334 |

It went out again. The difference in CPU was below the noise, and a checkpoint that is put off falls due
at odd moments, which two fault stories noticed. In one, a replica that had been corrupted *behind* its
hash checkpointed that state. Any checkpoint would: a peer checks a snapshot against its digest, but the
replica that logs one does not. If the disk's bandwidth turns out to be the limit, these 8% are to be had.
A gap of four seconds came back later, once replicas checked their own checkpoints: see [progress-feeds](../decisions/progress-feeds.md).

## A restart

Recovering 1.3 GiB and 10,000 boards took 6.6 s of the server's thread: 25% to scan the log, 17% to read
checkpoints and records back, and most of the rest to restore and apply them. The next segment is now read
while this one is scanned. That took the scan's own thread, alone in a JVM, from 2.3–2.7 s of CPU to
0.8–1.2 s. **A restart at the peak still takes far more than a few seconds.** The rest needs boards that
are restored on several threads or on first use, and the core has neither.

## Not done

- **Finding the client** is the largest item left, 9% of the protocol thread in the last profile: five
  dependent reads. A table of digests of the names would take one, but a collision would let one user
  settle another's edits. Better: the sender has looked already, so the others need check only the edits
  delivered since, and could file outcomes in batches.
- **A move's receipt and release** are 8% of all entries. They could ride on the board's next edit, but
  quiet boards have none in time. We estimate under 3%, for a change to a checked protocol.
- **A new segment is filled with zeros**, so the disk takes every byte twice. Reusing freed segments would
  end that once the budget is reached; checksums are tied to positions already, but recovery would have to
  stop taking old bytes for a torn tail.
