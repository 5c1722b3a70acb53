# Cheaper delivery: flat tables, packed clients, and a plan that is edited in place

**Decision:** A replica applies an edit of one call on the plan's packed bytes, finds clients in flat tables, keeps idle clients packed, and prefetches for a batch of deliveries. The archive spreads its merges.
**The goal was to halve this layer's CPU and garbage, and it was missed:** each fell by a little over a quarter, and nine servers carry 7% more. **Status:** holds.

## The problem

Nine servers took 149 µs of their protocol threads for an edit, and about half of that lay above the group layer. An edit makes 5.3 deliveries, of which 3.0 are deferred. [Small trims](shorter-path.md) had gained 6%.

We measured the layer alone, in one thread: 2,000 boards with the peak's rosters, rates, crews, watchers and mix, on a stand-in for the group layer that defers as the real one does. Its profile had the same shape as a real server's.
The stand-in's own work is about 3 µs of each figure. The machine was busy, and one build's time varied between 37 and 86 µs, so builds always ran side by side. Trust the ratios, to about 3%.

## The roofline

With 50 boards, which stay in the cache, an edit took 23 µs where it took 40 with 2,000. So cache misses are less than half of the cost, and no layout alone could have halved it.
A dependent miss takes about 350 ns on these virtual machines, and a line of an array that is read in order takes 12 to 18 ns.
The rest is computing that each replica must do for its hash to be independent: for one application, about 0.4 µs to parse, 0.7 to check and 0.4 to write and hash.

## What each change gains

Each row includes those above it. The times are of three runs.

| | commit | µs an edit | bytes an edit |
| --- | --- | --- | ---: |
| before | `7e172718` | 50.8 · 55.7 · 49.2 | 11,060 |
| An edit of one call is read into numbers, and packed over the old call (`SingleOp`). A hold is a `Sketch` until an edit comes near it. | `bd03ecdf` | 47.7 · 53.5 · 46.7 | 7,970 |
| An edit's id stays encoded, tables are two arrays (`OrderedTable`), and idle clients are packed. | `faaf6cd4` | 43.9 · 50.2 · 43.7 | 7,980 |
| Clients and calls are prefetched for a batch of deliveries. Half of the added bytes are the stand-in's. | `4c283205` | 44.3 · 47.4 · 41.0 | 8,540 |
| The changes listed below. | `24f681c3` | 37.7 · 41.2 · 36.7 | 7,840 |

These were each timed once, against their parents:

| change | commit | by itself |
| --- | --- | --- |
| The memory account is asked less often, and short strings take no loop. | `2274b5ef` | 2%. |
| A follower makes no confirmation, and a client notes how far its parts go. | `648ebe9e` | 5%. It also caches the counts that lanes share, which were 2.5% of the layer on real servers of two lanes. |
| A checkpoint is checked by hashing its JSON, without a restore (`HashingApp`). | `ac80a47f` | Checkpoints, which the table above leaves out, fell from 3.1 to 2.4 µs an edit. |
| Edits in flight are linked, without a collection. | `ee088767` | Within the noise. |
| Waiting parts are in lists that end with them, and a move stores fewer references in old objects. | `fc641cb5` | 4%. The collector's threads fell from 6.3 to 3.8 µs an edit, but only the first run had a merge. |
| No capturing lambda is made on an edit's usual path. | `8ba00aa9` | Within the noise. Those sites were 1.8% of a real protocol thread. |

The old and the new code gave the same answers, hashes and snapshots for 750,000 random edits and holds of a plan, and for 900,000 random steps of a table of outcomes in disk formats 6, 7 and 10.

## On nine servers

`24f681c3` ran with and without these changes, in turn, on a 32-core virtual machine: `./tessera bench --workload capacity --brief --set seconds=15`. No answer was wrong.
The host withheld 96, 26 and 1 s of processor time from the runs without them, and 124, 6 and 3 s from the others. **Only the third pair is undisturbed, and it gains 7%,** about half of what the layer alone had suggested.

| | without | with |
| --- | --- | --- |
| edits a second | 69,757 · 75,550 · 82,574 | 85,161 · 87,225 · 88,393 |
| servers, µs an edit | 236 · 206 · 190 | 180 · 181 · 178 |
| protocol threads, µs an edit | 126 · 117 · 106 | 104 · 101 · 99 |
| protocol threads, KB an edit | 21.0 · 21.4 · 21.5 | 17.0 · 17.0 · 17.1 |
| collector, µs an edit | 15 · 10 · 12 | 4 · 4 · 4 |
| its longest pause, ms | 70 · 40 · 38 | 25 · 29 · 23 |
| largest live heap, MiB | 1,082 · 994 · 1,010 | 809 · 811 · 818 |
| archive, µs an edit | 23 · 12 · 6 | 12 · 12 · 12 |
| quiet boards, p99 in ms | 182 · 143 · 236 | 99 · 199 · 208 |

The archive takes 7% of the servers' CPU, so it still misses its aim of 5%. Its 6 µs are presumably of a run whose merges fell outside the measured seconds.

## Clients that come once

A move leaves its planner's outcome on a board that this planner seldom edits, for ten minutes. After 560 s of the peak's mix, an average replica remembered about 115 clients.
Each was thirteen objects, and counted for about 800 bytes. By our estimate, a server's 9,800 replicas would have reached 900 MB, where one subject may take 512. **So the peak would have been refused after about five minutes,** whatever its speed.

Such a client is now one array in the encoding of a snapshot (`PackedClient`). That replica's clients count for 32 KB, or 315 MB on a server.
The first version packed every client that had paused for 10 s. At a twentieth of the peak, most edits then unpacked and packed their client, which took about 8% of the layer. A board now keeps 16 clients unpacked.

## The compiler's trap limits

The launcher [sets them to 0](collector.md). We found that this also switches off every intrinsic that may trap. A capturing lambda is then allocated by a native call, which took 3.3% of the protocol thread.
With the JVM's own limits the layer took 41.0 µs against 48.7, and with limits of 1 it took 31.3 against 38.0. The JVM's own inlining limits gained 1%.

## The archive

An entry is compressed twice, and each pass took about 6 µs an edit. Runs on nine servers showed 17 to 50 µs, because a merge of 32 packs took a core for about two seconds, on all lanes at once, within the measured seconds.
A merge now rests between its steps (`24f681c3`). That evens out the figures of short runs, and saves no work.

| Zstandard, on the operations of one entry | ns to compress | to decompress | bytes |
| --- | ---: | ---: | ---: |
| level 1 | 434 | 126 | 70 |
| level 1, with a table of 1,024 and matches of 7 bytes | 407 | 118 | 72 |
| level -1 | 339 | 71 | 106 |
| **level -5** | 167 | 53 | 109 |
| no matches | 20 | 3 | 186 |

A full buffer now takes level -5, since a merge soon compresses it again (`bab982e4`). The first pass fell from about 6.0 to 4.3 µs an edit, and the archive writes a quarter more bytes. Merges reuse their buffers, which took the archive's garbage from 8.6 to 5.2 KB an edit.

## What failed, or was not built

- **We had guessed that the fast path without objects would halve the plan's cost.** It gained a quarter of it, with the prefetch. Allocation was never the expensive part.
- **Scanning a short timeline instead of searching it,** so that its misses overlap, took 2.4 µs an edit. Prefetching all windows and searching takes about 1.6. The scan is in `bd03ecdf`, and went out in `4c283205`.
- **Linking the archive's buffered entries through arrays** (`87ef09bd`, removed in `699d1973`) saved 0.3 µs.
- **Logging edits in a binary form** would save the followers' parsing, which is 1.5 µs. Watchers and the history need the JSON as it was sent, so the log would carry both. It was not built.
- **Merging packs without compressing again** would save about 5 µs. A page of a quiet board's history would then read twenty times as many blocks. It was not built.
- **Fewer entries for a move.** Moves are still about 30% of the layer, but [four entries are the least](cheaper-moves.md) that its guarantees allow.
