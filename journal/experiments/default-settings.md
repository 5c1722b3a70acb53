# The JVM's options, the heap and the pacing of a default server

[Lean planners](lean-planners.md) and [full-machine.md](../runs/full-machine.md) have since replaced the last two sections.

**Decision:** Servers keep G1 and the compiler options of [collector.md](collector.md). They start with a heap of up to 2 GiB that need not grow, and promote survivors at once.
A server with several cores paces its threads less. Only servers with one core or with `--cpus` get huge pages. **Status:** still holds.

Most runs below shared their machine, or its host, with heavy other work. So we compared processor time where we could, between servers that ran at the same moment.

## The loss since b38d203

With three default servers and 200 groups, the peak had fallen from 177,000 writes a second to about 95,000. On ten busy cores we saw 90,000 twice for `b38d203`, and 70,000 and 51,000 for `30ccbc5a`. We profiled both.

| share of the servers' processor time, % | protocol thread | worker | log's threads | µs a write in all |
| --- | ---: | ---: | ---: | ---: |
| `b38d203` | 48 | 13 | 8 | 88 |
| `30ccbc5a` | 56 | none | 15 | 133 |

- **The worker thread had been [removed](../decisions/deferred-delivery.md).** It did a fifth of the work that the protocol thread now does. Its successor, deferred delivery, saves cache misses, and 200 boards have few.
- **Each batch was synced twice,** which doubled the log's share and lengthened every round of a closed loop.
- **Huge pages were our first guess, and a wrong one.** With 200 groups the protocol threads took 45 µs a write without them, and 44 with them.

We did not take the first two out one at a time, so they may not be the whole loss. Lanes now do the worker's job, and a batch takes one sync. In a closed loop of `peers-200`, one lane carried 126,000 a second, and four carried 262,000.

## The tenth that format 11 seemed to cost

`b7cd8d86` and `30ccbc5a` ran at the same moment, each with three servers, 6,000 boards and 6,000 edits a second. Their protocol threads took 183 and 180 µs an edit, and their gateways 66 each.
The methods that are new in the profile (`MoveTally`, `Eras`, `DeliveryMemory`, the fingerprint) add up to about 1.5% of that thread. So [that loss](../runs/cost-of-format-11.md) is not a cost of each edit. This run cannot show a cost that appears only under overload.

## The compiler and the collector

Three clusters of three pinned servers ran at once, with a heap that was touched beforehand. The figures are user µs an edit, from the 30th to the 50th second of load, for each run.

| collector | compiler | protocol thread | compiler threads | median pause, ms |
| --- | --- | --- | --- | --- |
| **G1, not touched beforehand (kept)** | the launcher's | 124 · 128 | 6 · 5 | 32 · 35 |
| G1 | the launcher's | 133 · 117 | 12 · 5 | 31 · 27 |
| G1 | the JVM's inlining | 123 · 121 · 124 | 23 · 47 · 62 | 29 · 40 · 39 |
| G1 | the JVM's trap limits | 115 · 110 | 8 · 5 | 32 · 27 |
| G1 | both | 108 · 120 | 55 · 70 | 33 · 43 |
| ZGC | the JVM's inlining | 144 | 72 | 0.2 |
| ZGC | both | 142 · 130 | 81 · 56 | 0.2 · 0.2 |
| generational Shenandoah | the JVM's inlining | 162 · 162 | 90 · 86 | 0.7 · 0.5 |
| generational Shenandoah | both | 160 · 170 | 92 · 92 | 0.7 · 1.1 |

**An earlier trial had found 17% in the JVM's inlining and a heap touched beforehand, and that did not repeat.** Inlining gained about 2%, and the compiler worked ten times as hard, even a minute after the start.
Touching the heap made a server 3.3 to 4.3 GiB resident, against 1.9.

We also tried the JVM's trap limits without profiles of branches (`-XX:-C1ProfileBranches`), so that no branch is left out and the intrinsics return. It gained nothing.

Then three unpinned servers with one lane and 6,000 boards got 16,500 edits a second, about 70% of what G1 carried on those ten busy cores, and the busiest was paused for 3 s. Each row is one run.

| | protocol thread, user µs | calm p99, ms | longest wait when a server pauses, s |
| --- | ---: | ---: | ---: |
| **G1, the launcher's trap limits (kept)** | 123 | 54 | 2.8 |
| G1, the JVM's trap limits | 116 | 181 | 4.2 |
| ZGC, the JVM's trap limits | 160 | saturated | 25 |

When that server was killed instead, the longest wait was 1.2 s with the launcher's trap limits, and 3.0 s with the JVM's. The machine was busiest during ZGC's run, and no run met the limit of 1 s. But both tables point the same way as the older ones: ZGC costs a lane 15% or more and Shenandoah a third, and processor time is what a failover and the peak lack.
The JVM's trap limits save 4 to 10%, and make a failover half as long again. **So G1 and the trap limits stay.**

## The heap

A log of the collector's phases showed two things.

- **The heap kept growing, for nothing.** `GCTimeRatio=99` made G1 grow it to 3.7 GiB for 450 MiB of live data, although the young generation is capped at 640 MiB. The young generation moved to fresh memory each time, and in one pause page faults took 50 ms of processor time, against 30 for the collection.
  Now a server with `--cpus` starts with a quarter of the memory, and any other with 1.5%, both up to 2 GiB, and the ratio is 24. With four lanes and 200 groups, a server was 1.1 GiB resident in place of 2.1, and paused 0.9 times a second in place of 1.6.
- **What survives one collection survives the next.** Each pause copied 7.3 MB, of which 3.8 MB were new. With `MaxTenuringThreshold=0` and eight threads, the collector took 30% less processor time than in the other servers of one cluster.

## Huge pages: a gain that we did not take

Five unpinned servers of one cluster, with 8,000 boards, got different options. Those with huge pages needed 14% less time on the protocol thread in one run, and 18% in another.
But huge pages once [made answers late in a surge](../bugs/late-answers-in-a-surge.md). On this virtual machine the first touch of one takes 5 ms, against 0.8 ms for 512 small ones, and collapsing small ones later takes 8 ms.

So we let a spare thread fill the young generation with garbage once a server was in use (the commit "server: give default servers huge pages, and touch them on a spare thread", removed in the next).
Three servers had 12 s of light load, were confined to one core, and got 6,000 edits a second. Each figure is a run's answers that were over 250 ms late, of 12,000.

| | one lane | four lanes |
| --- | --- | --- |
| **small pages (kept)** | 0 · 0 · 0 | 0 · 0 · 7 |
| huge pages, touched by the spare thread | 0 · 7 · 13 · 35 · 54 · 77 | 47 · 111 · 136 |

We presume that the collector still touches fresh pages when it promotes the backlog. Servers that are confined within seconds of their start answer late in either case: by up to 0.9 s with one lane, and by 3 to 5 s with four lanes and two gateway threads.

## Pacing

The waits of [`BatchingPolicy`](batching.md) were chosen on one-core machines. A patch switched them every 2 s in three unpinned servers on a quiet machine, under `peers-200`.
Each cell has the median latency in ms in two runs, and the servers' cores in the first. A window was one second, which is too short for a p99.

| interval; log's rest, µs | one lane, 30,000/s | four lanes, 50,000/s | four lanes, 100,000/s | four lanes, thousands a second in a closed loop |
| --- | --- | --- | --- | --- |
| 400 to 1,000; 2,000 (as it was) | 4.5 · 4.8; 2.6 | 4.0 · 3.7; 8.6 | 5.1 · 5.1; 9.8 | 265 · 275 |
| 400; 500 | 3.3 · 3.3; 3.3 | 3.4 · 3.1; 10.0 | 4.2 · 4.2; 11.7 | 269 · 266 |
| 200; 500 | 2.4 · 2.6; 4.0 | 2.9 · 2.9; 11.4 | 3.4 · 3.4; 13.1 | 268 · 239 |
| the same, with an unpaced gateway | 2.3 · 2.3; 3.8 | 2.9 · 2.6; 11.3 | 3.3 · 3.7; 13.5 | 234 · 242 |
| no pacing; 500 | 1.9 · 2.0; 4.2 | 2.8 · 2.5; 12.0 | 3.1 · 3.1; 14.5 | 241 · 239 |

Short intervals buy latency with processor time, and long ones are better at saturation. So a server with several cores starts at 250 µs, and reaches 1 ms only as its thread goes from 60 to 90% busy.
Its links get a gap only when its processors are 70% busy. Its log rests for 0.5 ms, or longer with more than four lanes. The price is about a third more processor time at a moderate load. One-core servers are unchanged.

## The generator

We hoped to bring it from 54 to 73 µs an edit down to 25, and did not. The kernel takes 40% of its time, because each of 6,000 connections has its own send and receive, and on loopback the sender also pays for the delivery.
The rest is flat: no Java method takes over 2.3%, and the largest are the first reads of a session's or a board's objects. A driver without the client library would save some of that, but would no longer test what users run, so we did not build one.

Since the cost is cache and TLB misses, we changed the generator from ZGC to Shenandoah, which has short pointers and gets huge pages. Against `bench sink` it took 0.5 cores in place of 0.6 in one run.
But a pinned generator then fell behind from 80,000 edits a second while its threads were partly idle. We suspect that Shenandoah, which marks the whole heap in each cycle, could not keep up on its one core. We did not confirm that, and went back to ZGC.

## Cores for nine servers

We gave each of nine servers two polling lanes, which left six cores for 18 gateway threads, the logs and the compilers. In its one run, of `6af11cff`, that layout had a median of 399 ms at 30,000 edits a second, and 33 KB of garbage an edit.
The host withheld 390 s of processor time from that run, so the cause is not certain. The rig is back to one lane and one gateway thread on each server's two cores, which is what a server with two cores chooses.
