# How a server's threads share its cores, and when they wait on purpose

**Decision:** A server with several cores leaves gaps on its links and delays events only near saturation, and stolen time is not load. Only lanes are tied to a core, and a paced one sleeps. **Status:** still holds.

## The problem

Nine pinned servers on 32 cores have 18 lanes with a core each, and eight cores for all their other threads. At 30,000 edits a second those eight were 75 to 80% busy, part of it with time that the hypervisor withheld.
`BatchingPolicy` began to slow down at 70%, so it paced threads at 0.9 ms and left gaps of 1.4 ms on links while the lanes were under half busy. An edit meets about six such waits.

## Switches in running servers

The servers were `7e778559` with switches that changed every 3 s, and each cell is one window of 2.2 s, as p50/p99 in ms. **The host withheld one to four cores throughout, so only large differences count.**
The front log here is a prototype without recovery, and those servers had the JVM's own compiler options.

| | 30,000/s | 75,000/s | 75,000/s with a front log |
| --- | --- | --- | --- |
| as it was | 21/71 | 46/200 | 6.9/25 · 5.9/38 |
| no pacing, and lanes poll | 22/65 | 76/688 | 5.0/38 |
| that, with prompt events | 25/110 | | 4.9/28 |
| no pacing, and lanes sleep | 24/80 | | |
| only the gateway is paced, at 0.3 to 0.5 ms | | 42/167 | 3.0/22 |
| **all are paced at 0.3 ms, without gaps** | | | **3.6/11** |
| gaps of 0.5 ms, and no pacing | | | 4.9/130 |
| no gaps, and pacing as it was | | 46/373 | |

- **A short interval is better than none,** once the shared cores are 80% busy. It took them to 71%, and the lanes from 72 to 65%.
- **Gaps pay only at saturation.** Without a front log the shared cores were 91% busy at 75,000/s, and there no pacing was the worst.
- **Prompt events cost nothing that we could see,** and took the watchers' p99 from 55 to 44 ms.
- **Unpinned servers did not care.** At 30,000/s they had 7.0/30 as they were, and 7.1/30 without pacing.

So the interval stays at 0.25 ms until the lane is 70% busy or the shared cores 85%, and gaps and delayed events begin there too. Lanes poll until the shared cores are 75% busy, where it was 60%.
One-core servers keep their numbers.

Our first thought was to leave stolen time out of the busy time. Full cores on a host that withholds a fifth would then look 80% busy, and never batch. `SharedCoreLoad` takes the busy share of the time that was granted.

The workload `overload` still holds on three one-core servers, with a warm-up of 40 s: 84% of the best rate is confirmed in the surge, and no view changes.

## Using the lanes' idle time

The shared cores were full while the lanes were 55 to 75% busy. A script placed the threads of nine running servers anew every 3 s, forwards and then backwards through the variants.
Each cell has the medians of four seconds' p50 and p99, in ms, with moves included. *Priorities* are short slices for lanes, gateways and logs, and a higher nice value for the archive and the compiler.

| a calm host, and a thread writes the front log | 30,000/s | 75,000/s | 100,000/s |
| --- | --- | --- | --- |
| as it was | 2.8/15 | 9.1/50 | 23/126 |
| the archive and the compiler run only on idle cores | 3.0/14 | 10/46 | 25/116 |
| priorities | 3.3/21 | 9.3/43 | |
| those, and the archive and the compiler may use all cores | 3.2/20 | 6.3/32 | 19/83 |
| **those, and so may the gateways and logs** | 3.0/17 | 6.7/29 | 12/76 |
| those, and so may the lanes | | | 34/183 |

Then the lanes began to write the front log themselves, and spun between paced turns while a write was under way. So we measured again. In brackets are the cores that the host withheld.

| | 30,000/s | 75,000/s | 100,000/s, calm |
| --- | --- | --- | --- |
| as it was | 4.1/15 (2.4) | 12/65 (1.0) | 111/439 |
| paced lanes sleep | 32/133 (9.4) | 24/81 (5.3) | 21/88 |
| priorities and all cores; lanes spin | 5.8/19 (3.3) | 10/50 (1.2) | 22/832 |
| the same; lanes yield | 22/73 (6.7) | 14/58 (2.8) | 16/76 |
| **the same; paced lanes sleep** | 9.4/32 (5.9) | 9.5/38 (2.5) | 12/50 |
| the same; lanes never poll | 8.5/30 (5.1) | 10/38 (2.3) | 9.3/56 |

- **Priorities alone gain nothing.** The gain comes from the cores, and it is largest when the lanes give them up.
- **The column for 30,000/s follows the host.** It is possible that sleeping causes some of that stolen time. On a calm host the lanes poll at this rate, and are not paced.
- **A spinning lane is a bad neighbour.** The kernel never sees its core as idle, and a gateway that lands there gets half of it. That may be why an earlier trial of free threads had a p99 of 2.6 s, but the slow seconds here were next to those of the first row, and may be its backlog.
- **125,000/s was too much in every variant of the first table.** The lanes took 120 µs an edit, pauses grew to 1.5 s with the backlog, and 78,515 views changed.

The script is `bench/trial/windows`, in [this patch](patches/sharing-cores.diff).

## The collector

At 30,000 edits a second a server paused for about 16 ms every five seconds. An edit needs two to five servers, so that is over 1% of the edits.

**Fresh pages made the long pauses.** In one cluster of three on a busy machine, pauses spent up to 100 and 230 ms in the kernel on two servers, and at most 10 ms on the one whose heap was touched at its start. Their longest pauses were 122, 189 and 70 ms.
Touching 2 GiB added 0.2 s to a start. Nine servers on a quiet machine had longest pauses of 38 ms with it, and of 51 to 88 ms without.

Then the nine servers of one cluster got different options, all with touched heaps, under 30,000 and then 75,000 edits a second.

| young generation, MiB | threads | pauses of each server | median, ms | processor time of one, ms |
| ---: | ---: | --- | --- | ---: |
| 640 | 8 | 28 · 25 · 27 | 16 · 17 · 16 | 50 |
| 640 | 4 | 24 · 25 | 16 · 18 | 40 |
| 640 | 2 | 27 · 28 | 21 · 21 | 30 to 40 |
| 1,400 | 8 | 12 · 12 | 21 · 20 | 70 |

Twice the young generation stops a server for little over half as long in all. Those two servers were 3.3 GiB resident, and the target is 3.
So a pinned server gets a young generation of 1 GiB in a touched heap of 2.25 GiB, if its cores' share of the machine's memory is 7 GiB or more. Others are unchanged, since several may share a small machine.

No option makes a pause short. Two thirds of the threads' work is scanning the cards that replicas have dirtied, and the rest is copying what the last seconds' edits left. More threads only wait for the busy cores.
