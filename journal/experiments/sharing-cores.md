# How a server's threads share its cores, and when they wait on purpose

**Decision:** A server with several cores leaves gaps on its links and delays events only near saturation, and stolen time is not load. **Status:** still holds.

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
