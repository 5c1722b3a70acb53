# Polling on a core of one's own

A server [now stops polling](../runs/full-machine.md) when its other cores are busy.

[Lanes](../decisions/lanes-in-one-process.md) have since changed which threads get which cores.

**Decision:** A busy server with `--cpus` polls instead of pacing itself, sends its own datagrams, and rests its log for at most 0.5 ms. The young generation
may grow to 640 MiB on every server with several cores. **Commit:** server: let a protocol thread with its own core poll instead of pacing, and pin nine servers on 32 cores.
**Status:** still holds. It meets the target for the median at 30,000 edits/s, and misses those for the p99 and for a lone edit.

## The problem

At 30,000 edits/s nine servers had a p50 and p99 of 5.6 and 18 ms, against a target of 2.5 and 5. Most of the median was [deliberate waiting](beat.md).

## The numbers

A temporary patch changed the settings of nine running servers on 32 cores every 3 s. Each cell has the p50 and p99 in ms of all edits, moves included, for **each of only two seconds**.
So a p99 mostly shows whether a collection fell in that second. The pinned rows with our compiler options are one run, on a host that was short of half a core.

| | 30,000/s | 75,000/s | 95,000/s | lone edit, p50 |
| --- | --- | --- | --- | --- |
| unpinned, as before | 5.9, 19 · 5.6, 18 | 15, 243 · 15, 393 | 62, 533 · 72, 901 | 2.3 · 2.2 |
| unpinned, 640 MiB, the JVM's inlining | 5.3, 16 · 5.3, 16 | 13, 293 · 10, 40 | 21, 733 · 19, 1,032 | 2.5 · 2.2 |
| pinned and paced, rest of 2 ms | 5.7, 18 · 5.7, 30 | 13, 72 · 13, 66 | 64, 713 · 66, 664 | |
| polling, rest of 2 ms | 4.5, 63 · 3.7, 12 | 9.6, 106 · 9.5, 78 | 58, 1,696 · 44, 2,130 | |
| **polling, rest of 0.5 ms (kept)** | 2.5, 7.9 · 2.4, 9.3 | 6.7, 55 · 14, 53 | 31, 3,047 · 61, 3,736 | 1.9 · 1.9 |
| the same, earlier in the run | 4.3, 25 · 3.1, 12 | | | |
| no rest | 2.5, 11 · 2.5, 14 | | | |
| sleeping between inputs | 2.8, 22 · 2.8, 24 | | | |
| the log's writer on the shared cores | 2.9, 11 · 3.5, 13 | | | |
| with the sender thread | | 16, 97 · 17, 71 | 87, 5,308 · 58, 6,947 | |
| without thrifty quorums | 2.5, 8.9 · 2.7, 12 | | | |
| a polling gateway too | 2.0, 7.7 · 2.2, 15 | | | |
| the JVM's own compiler options | 2.1, 6.5 · 1.9, 5.6 | 4.2, 36 · 6.1, 36 | 13, 71 · 9.0, 45 | 1.7 · 1.6 |

Every variant with our compiler options was saturated at 95,000/s. Its pinned steps ran in the table's order on one growing backlog, so they do not rank the variants.

## What we chose, and what we did not

- **Polling needs no new threshold.** The thread polls exactly when another server would be paced, so an idle server sleeps. A polling gateway gained little, and would double the cost.
- **The compiler options stay.** When a server paused for 3 s at 50,000/s, the longest wait was 1.5 s with them and 3.4 s without. With the JVM's own inlining alone it was 1.2 s, unpinned, and the protocol thread was no cheaper.
- **G1 stays.** With 640 MiB its pauses took 20 to 34 ms every five seconds, against 12.5 ms about every second, and the resident memory of these short runs was the same. The pauses still decide the tail.
  Generational Shenandoah had medians of 4 to 9 ms at 30,000/s where G1 had 3 to 5, on a very noisy host. We did not try ZGC, whose huge pages need a kernel setting that is off by default.
- **Three cores for each of nine servers leave too few for the generator.** Its four threads were saturated at 75,000/s, and sent seconds late. So each server gets two cores, they share six, and the generator gets eight.

## When the other cores are full

With two polling lanes on each server's three cores, nine servers carried only 79,000 edits a second. The lanes were 70% busy, and sent 2.2 datagrams an edit. The third core was full, with about 100 µs an edit for the gateway, the archive, the log and the JVM.
Polling makes batches grow only when the lane itself is the limit. So a pinned server now paces its lanes and its gateway while its other cores are over 70% busy (`a7589e6db`).
