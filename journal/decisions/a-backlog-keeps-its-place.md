# Why a pause near the limit collapsed the throughput

**Decision:** At a server that says that it is busy, the Java client gives an edit 10 s instead of 2, and stays after a refusal. An edit that allows over 5 s does not count towards a flood, so it queues. **Status:** goodput holds, and the calm returns. The longest wait [misses its aim](#what-stands-in-the-way) of 1 s.

## The problem

Nine servers with two lanes each shared 20 cores, and 6,000 Java clients offered 100,000 edits a second. One server paused for 3 s. Goodput fell to 30,000 for good, while ten cores idled. Another run collapsed with no fault.

That run is now the workload `pause-near-limit`. All figures here are from quiet machines with 32 cores, on which the servers cleared a backlog at about 112,000 edits a second. So 95,000 is 85% of the top rate, and 100,000 is 89%. *Withheld* is the time in core-seconds for which the host kept the machine's processors waiting, in a run of 100 s.

## The first cause was the generator

In six runs, some with changed servers and clients, the generator was 18 to 28 s late and goodput was near a third. That began in the warm-up. For seconds at a time its eleven threads used no processor at all, while one more core was full. The benchmark had pinned the collector and the compiler to that core, which suits the lean planners but not the garbage of 6,000 Java clients. This explains the idle cores, and probably the collapse without a fault.

| generator | withheld | stalls for lack of memory | longest lateness |
| --- | ---: | --- | --- |
| pinned, ZGC with 4 GiB | 41 to 792 | not logged | 18 to 28 s |
| not pinned, ZGC with 4 GiB | 510 | 528 | 22 s |
| not pinned, the parallel collector with 4 GiB | 62 to 371 | none, but pauses of up to 0.8 s | 0.5 to 6.3 s |
| not pinned, ZGC with 12 GiB and four threads (chosen) | 1 to 267 | none | 0.4 to 0.7 s, and up to 3.1 s in a collapse |

The host was busy during most of these, so only the stalls are certain. The generator's threads are still 85 to 95% busy, and their lateness is part of every wait below.

## The second cause was a loop of refusals

With a sound generator the servers still collapsed. These two runs, at 100,000, were the first to show it. Both predate the narrower pipeline after a refusal. The first host withheld 267 core-seconds and the second 19, so they show the mechanism and not the gain.

| 12 to 17 s after the pause began, each second | as it was | no early refusals, and attempts of 5 s |
| --- | ---: | ---: |
| confirmed | 31,000 | 114,000 |
| refused | 42,000 | 400 |
| timed out after admission | 12,000 | 0 |
| forwarded, where the calm has 13,000 | 37,000 | 18,000 |
| servers that called themselves slow | 3 | 1 |
| connections in the whole run | 39,000 | 15,000 |

1. For about five seconds the survivors confirm a fifth less than is offered. `OverloadDetector` took that for a flood, cut the queue to 512 edits, and refused the rest.
2. Each refusal of an ordered edit wasted the edits that had been sent behind it. The resends counted as offered, so the flood never ended.
3. After two refusals a planner left the sequencer. It has only two connections, so its edits were forwarded, which costs more and bypasses admission. Or it replaced a connection, and began its watches again.
4. An edit could queue for one of its two seconds, and the rest was too short for a move. It expired after it had been admitted, and was done again.

An early refusal helps a client that will go elsewhere or give up. This client does neither, so the cheapest place for its edit is the queue.

## What the change gains

The runs alternated, with one build in which the change could be turned off. The waits are in seconds. No answer was wrong.

| rate | | withheld | worst 5 s | p99 of quiet boards in the worst second or the run | longest | refusals that caused a resend | p99 back, from the pause's end |
| --- | --- | ---: | ---: | --- | ---: | ---: | --- |
| 95,000 | before | 3 | 80% | second: 11 | 19.8 | 286,000 | 20 s |
| | before | 1 | 96% | second: 3 | 5.9 | 24,000 | 3 s |
| | after | 1 | 97% | second: 2 | 3.8 | 1,400 | 1 s |
| 100,000 | before | 6 | 88% | run: 2.3 | 7.6 | 48,000 | 13 s |
| | before | 22 | 71% | run: 16.8 | 27.1 | 408,000 | not in 22 s |
| | after | 6 | 82% | run: 4.1 | 16.8 | 800 | 19 s |
| | after | 9 | 84% | run: 5.2 | 13.8 | 3,000 | 13 s |
| | after | 2 | 93% | run: 2.6 | 7.6 | 1,000 | 15 s |

"Back" means that the edits of one second had a p99 under a second. One more run before the change, at 100,000, is left out because its host withheld 74: it fell to 66%, and left 134,000 edits unanswered. At 100,000, five of the six runs already had a p99 over a second just before the pause.

The change removes the bad outcome, and does not improve the good one: the best run without it beat two of the three with it. Whether the old code tipped over depended on whether a lane was taken for flooded. The three parts of the change were not measured apart.

With the change, a kill at 95,000 kept 95% and had a longest wait of 8.1 s. A kill and return at 75,000 kept 89%, with 7.9 s, on a host that withheld 23. That server took about 14 s to start, and had not caught up 25 s after it was started.

**The costs.** An edit at a busy server whose replica is stuck tries another only after 10 s. The queues hold more, which lengthens collections in [a lasting surge](a-surge-waits-in-the-clients.md). The TypeScript client is unchanged.

## What failed

- **More patience with a busy server's silence.** False suspicions cost many resends, so the client waited 400 ms instead of 200. Three runs at 95,000 kept 92, 86 and 92%, with longest waits of 5.9, 9.5 and 6.5 s, and their p99 was back within 9 s. The one run without it did better, and had no more false suspicions. The rule is in [a patch](../experiments/patches/patience-with-a-busy-silence.diff).
- **Wrong guesses.** The stage `unordered` is no wait for a sequencer, but the time of the refused edits. The client's JSON parser keeps no table of board names that could grow. False view changes played little part.
- **Nine one-core servers on a shared machine** top out near 36,000 a second. At 30,000 they were overloaded before the pause, while their compilers took a tenth of each core.
- **The simulator** did not collapse at any load tried. Its backlog stands in the gateway, so its admission queues stay short. It does show the expiry: in `PauseAtTheLimitTest` about 30 requests a second timed out on each server without the change, and under one with it. That fleet is full before the pause. During the pause it confirmed 92 and 79% of the survivors' earlier share on two seeds, and 88 and 79% without the change. A first form of the test demanded 80% there, and so failed on one seed. No test in the simulator limits the goodput or the wait.

## Where the time goes

These are the cores in use in the run at 95,000 with the change. The servers have 20, of which logs, archives and collectors take most of the rest.

| from the pause's start | confirmed a second | lanes | gateways | compilers | views a second | queued | mean wait for admission | worst second's p50; p99 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| before | 95,000 | 10.2 | 3.6 | 1.1 | 0 | 100 | under 3 ms | 19; 145 ms |
| -1 to 1 s | 77,000 | 9.8 | 3.2 | 1.6 | 2,000 | 8,000 | 11 ms | 216; 2,000 ms |
| 1 to 3 s | 111,000 | 9.4 | 3.2 | 2.3 | 2,000 | 7,000 | 106 ms | 232; 1,100 ms |
| 3 to 5 s | 90,000 | 10.9 | 3.6 | 2.1 | 200 | 6,000 | under 22 ms | 104; 2,000 ms |
| 8 to 12 s | 97,000 | 10.8 | 3.6 | 1.1 | 1,300 | 250 | under 12 ms | 84; 424 ms |

## What stands in the way

The least wait is about 0.6 s: 0.2 s to notice the pause, and a backlog of about 40,000 edits at 100,000 a second. The servers no longer idle or repeat work. They are short of processors, since the failover costs a ninth of the servers, over one more core for compiling, and thousands of view changes.

Two things turn that backlog into waits of 4 to 17 s.

- **It is uneven.** In one run the servers' longest queues ranged from 1,400 to 29,000 edits, which is over 2 s of that server's work.
- **A planner waits in the queue once for each move,** we infer, since its later edits are sent only when the move has ended. The longest wait was two to six times the longest queue.

Admitting edits by the time at which the user made them would remove the second. It needs that time in the request, and must not let an edit pass the one that it follows. It was not built.
