# Lanes, polling and the collector on a full machine

**Decision:** A server on loopback takes two lanes. A pinned server polls only while its other cores have time to spare, and keeps a young generation of 640 MiB. The nine-server rig has two lanes a server.

## The problem

Nine servers with one lane each saturated at 83,000 edits a second, with their lanes full and a third of the machine idle.
The target of 150,000 allows 213 µs an edit on 32 cores, the generator included.

A temporary patch switched the polling, and a script moved the threads, while the servers ran. A closed loop kept 4,000 edits in flight, and each figure covers two seconds of one run.
Later windows are warmer: the same setting gained 10% from one window to the next. Ignore differences of that size.

## How many lanes

Nine unpinned servers with otherwise default settings shared 32 cores on a quiet host.

| lanes each | edits a second | lanes, gateway and log, µs an edit | datagrams an edit | p50 at 30,000/s, ms |
| --- | ---: | --- | ---: | ---: |
| 1 | 79,000 | 107, 46, 9 | 1.3 | 4.3 |
| **2** | 97,000 | 132, 45, 15 | 1.7 | 4.9 |
| 4, as it was | 54,000 | 232, 81, 54 | 2.2 | 15.6 |

Every lane has its own turns, datagrams and syncs, so more lanes than the machine can run only add work. A server cannot know how many others will share its machine.
Two lanes suit nine servers, and cost three servers some of their peak: with 200 groups, those had carried 126,000 writes a second on one lane and 262,000 on four.
Counting the other servers' processes at the first start would give unequal lanes, and so unequal shares of the boards, depending on the order of starting.

We also let unpinned servers batch by the whole machine's load in place of their own. That seemed to gain 10%, but it gained as much with one lane, where the machine was half idle and the rule did nothing. It stayed out.

## Polling

| thousands of edits a second | three servers, 8 cores, 5 lanes | nine, 1 lane, 6 shared cores\* | nine, 3 cores, 2 lanes\* |
| --- | ---: | ---: | ---: |
| lanes poll, and the gateway is woken (as it was) | 96 | 71 | 42 |
| lanes poll, and the gateway is paced | 117 | 77 | |
| **both are paced** | 130 | | 79† |
| both are paced, and a server's threads share all its cores | 125 | | 77; 83† |
| both are paced, and all servers share all cores | | | 71 |
| **both are paced, and all servers share the cores beside the lanes** | | | 104† |

\* The host was starved, and withheld 300 s of processor time. † The compiler and the archive were in the kernel's idle class, which gained too little to keep.

Polling was meant to cost nobody anything. But short turns make small batches, and each costs the gateway and the log's writer a wake-up of about 15 µs.
So a pinned server now stops polling when the cores beside its lanes are 60% busy, and resumes below 45%. It reads their load from `/proc/stat`, since other servers may share them.
Empty turns had also counted as strain, which delayed every event by 16 ms on a polling server.

## The collector

A search of one profile for long stretches of a single job found no checkpoint, segment or timer that held a lane for over 5 ms, outside view changes. The collector's pauses take 15 to 30 ms.
Half of a pause scans the old objects that have got a new reference, and half copies what survives.

G1's log showed that a few long pauses, as when boards are filled, made it shrink the young generation to 190 MiB and grow the heap to its limit. A pause then came three times as often, and was hardly shorter.
Three servers of one cluster, with three cores each, got different options at 19,500 edits a second. The figures are medians of their last eight pauses.

| | young generation, MiB | pause, ms | seconds between pauses | share of the time | µs to find a reference | heap, MiB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| as it was | 327 | 28 | 2.7 | 1.0% | 0.9 | 3,858 |
| cards of 128 bytes | 290 | 20 | 2.4 | 0.8% | 0.7 | 3,816 |
| **and a fixed young generation** | 640 | 32 | 5.0 | 0.6% | 0.6 | 2,408 |

The price is pauses of up to 105 ms while boards were filled, and of 430 ms on an overloaded machine. Peers would suspect such a server, so only servers with `--cpus` get these options.

## The result

`7e172718` and `e0cb4d6d` took turns on one machine, each with its own rig. [The ladder of `e0cb4d6d`](variants-of-the-nine-servers.md#the-ladder) has the command. Only the first run of `7e172718` was starved, by 59 s.

| servers | rig | most applied, thousands a second | 30,000/s: p50; p99, ms | 75,000/s: p50; p99 | generator, µs an edit over the run |
| --- | --- | --- | --- | --- | --- |
| old | old | 69 · 77 · 72 | 3.4; 22 · 3.4; 16 · 3.1; 16 | 120; 7,274 · 49; 2,294 · 88; 2,023 | 92 · 84 · 90 |
| old | new | 90 | 3.7; 44 | 12; 162 | 59 |
| new | new, one lane | 93 | 2.7; 125 | 8.8; 53 | 62 |
| new | new | 142 · 143 · 139 | 5.0; 37 · 4.9; 33 · 4.6; 33 | 20; 118 · 17; 88 · 17; 62 | 49 · 49 · 48 |

So the rig gained a quarter, and the servers 1.6 times on top of that. **Latency at 30,000 a second got worse.** Two lanes there presumably fill the shared cores enough to be paced.
We also erred in giving the generator a thread on each of its cores. They were then not pinned, waited for a core 5% of the time, and were up to 112 ms late at p99 at that rate. Five pinned threads were at most 2 ms late.
Overloaded with 125,000 a second, the one-lane run left 4,908 edits unanswered when its time to drain ended. No answer was wrong in any run.

Three one-core servers with 400 boards and 1,500 edits a second took 867 µs and 2.25 datagrams an edit before, and 854 µs and 2.42 after, in one run each. The rise in datagrams was not explained.
A concurrent collector was not tried again. Nor was a failover timed with trap limits of 1, which save the board layer 17%.
