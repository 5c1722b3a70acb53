# Jumbo datagrams, a wider window for moves, and what else an edit's cost gave up

**Decision:** A busy link sends jumbo datagrams, a merge copies a busy board's blocks, the window for moves grows while no other edit is late, and a hedge may come after 2.5 ms. The prefetching stays. Checkpoints stay JSON, and ordering keeps its design.
**The aim was 130 µs of the servers' CPU for an edit, and it was missed:** with [the front log](../decisions/front-log.md), an edit fell from 185 to 163 µs. **Status:** holds.

## The problem

Nine servers on 32 cores carried about 110,000 edits a second, where the peak has 150,000. Some runs at 75,000 had a p99 of 200 to 800 ms, and the archive's back-pressure was suspected.

## Before and after

These are single runs on a quiet 32-core virtual machine, of `b0d55633` and `94854770` in turn. The second also has the front log with its writing thread, the timing of edits and the bases of the history. It has no trained compiler cache. No answer was wrong.

| | before | after |
| --- | ---: | ---: |
| `--workload capacity --threads 6 --set inFlight=6000`: edits a second | 109,300 | 127,800 |
| µs an edit, in all; on the lanes | 185; 114 | 163; 102 |
| datagrams; KB allocated on the lanes | 1.11; 18.4 | 0.41; 16.2 |
| the same with `movesPercent=100` and 4,000 in flight: moves a second | 17,700 | 29,700 |
| µs a move; the lanes' busy share | 995; 57% | 785; 93% |
| `--workload move-surge`: quiet boards' p99 in ms; views installed | 52; 0 | **101; 18** |

The last row is worse, and [is discussed below](#the-window-for-moves). A further run of the newer commit, with a profiler, took 171 µs. Its samples add up to 163:

| stage | µs an edit |
| --- | ---: |
| gateway: TCP in the kernel; its own code | 18; 14 |
| admission, answers and watchers; coordinating moves | 13; 6 |
| ordering and acknowledgements | 21 |
| links, cipher and UDP calls | 13 |
| log | 14 |
| decoding, delivery and its prefetching | 12 |
| berth plan with its parsing; outcomes; steps of moves | 14; 5; 5 |
| checkpoints; history and archive | 4; 13 |
| collector, compiler and the loop | 12 |

No method of the lanes takes more than 2.1 µs outside the kernel.

## Each change by itself

**Jumbo datagrams** were switched on and off in running servers, 13 times each, on a host that withheld over three cores. The medians were 133 against 141 µs on the lanes, 208 against 220 in all, and 0.46 datagrams against 1.11. Single windows differed by a quarter.
They gain nothing at an MTU of 1,500. A probe alone cannot find the MTU, since Linux sends a larger datagram in fragments, so the link first asks the kernel for the route's. That needs Java 22.
A probe has only padding. We rejected trying with real frames, because an edit would then wait 50 ms whenever a probe is lost. The simulator has jumbo frames on a third of its seeds, and a slow wire drops them.

**Prefetching** was to be deleted unless it gained 5%. On that starved host the lanes took 141 µs with it and 144 without, which says nothing.
Three saturated servers with 8,000 boards on four cores then switched it every 0.7 s, 50 times each way. The lanes took **72.3 ± 0.9 µs with it and 77.9 ± 0.9 without**, and 3% more edits were confirmed. That is 7% of the lanes, which bound the rate, and 4% of a server. It stays.

**Compressing once.** A run of 32 KiB or more gets blocks of its own at the final level, and a merge only gives those a new checksum. The files' format is unchanged. In one profile of five servers, 40% of the bytes that merges read were such blocks.
The archive's threads took 11 µs in the runs above against 13, and its two passes 10.3 µs against 12.0 in profiles on different hosts. Quiet boards' edits are still compressed twice.
A buffer of 48 MiB without merges saves about 7 µs, but takes 500 MiB more and leaves eight times the files. Copying all blocks would make a quiet board's page read thirty times as many.

**The hedge** follows the 95th percentile of a server's waits down to 8 ms, and the 99th from there to 2.5 ms. A floor of 2.5 ms at the 95th would have made every small server hedge one entry in twenty.
In the simulator, a paused follower now delays an edit by less than 8 ms. It costs 1% more datagrams there. Its gain on real servers was not measured by itself, and nor was that of syncing the archive every 256 KiB instead of every 4 MiB.

**Small trims,** each under 1 µs by the profile and not timed: short timers have a heap of their own, a delivery asks once whether a checkpoint is due, and the gateway caches its share of the heap.

## The window for moves

With a fixed window of 48, moves alone left the lanes idle for two fifths of the time. A fixed 512 carried 21,100 a second against 14,200, switched in running servers on the starved host, but gives up the protection of other edits.
So the window gains a quarter of a place for each move while it is in use. A single-board edit that takes twice its usual time halves the added places, and a move that takes 200 ms costs four.

The first version learned that usual time whenever no move was waiting. It ran `move-surge` above, and did worse than the fixed window, which itself misses the limit: the bystanders' p99 rose 3.9 times.
That run's p99 was over 50 ms before the surge began, when the window plays no part, so it does not show that the window was the cause. But it showed us a flaw: a surge slows other edits before it fills the window, and that delay became usual.
The usual time is now learned only beside fewer than eight moves.

On nine simulated one-core servers under a surge (`simulate starved --scene moves`), quiet boards' p50 and p99 were 44 and 129 ms with the fixed window, 44 and 134 with the first version, and 43 and 141 with the second. At half that load all three had 23 and 49 to 51.
`move-surge` has not been run on real servers with the second version.

## The tail

**The archive's back-pressure is not the cause.** Two runs at 75,000 edits a second collapsed on a host that withheld two to three cores, with waits of 30 s and over 10,000 views. Even then no server's archive had more than 31 MB waiting, and a lane holds its log back at 64.
That host carried only about 85,000 in a closed loop, so the load was near its limit. We infer that the slow runs were short of processors too. In such a backlog, G1's mixed collections took 42 and 99 ms in the median and up to 283.

At 30,000 a second a young collection took 17 ms. A worker spent 4.5 ms of that on 70,000 cards, and 3.1 on copying about 8 MB. Halving both would leave 13 ms, so we did not pursue what survives.

## What was not built

The gains are estimates from the profile.

- **Packed checkpoints** would save about 1.2 µs and 1 KB. Half of the checkpoints' cost is a fixed allowance for recomputing hashes, and the rest includes the outcomes and tallies, which are packed already. That does not pay for a second form of every state.
- **One batch for many groups from the socket to the disk.** Ordering, links and the log now take 48 µs. Of that, 16 are the kernel's and the cipher's, and are already paid for each datagram or sync.
  Each entry must still visit its group, and [leaving out a quarter of those visits](fewer-visits.md#what-failed) gained 1 µs. We put the gain at 12 µs at most, for a second path through the protocol.
- **Less garbage.** After the cipher's, no place allocates more than 0.8 KB an edit. The largest are the copies that `Application` and `State` need, since they take whole arrays.

## Keeping it

`EditCostsTest` counts the syncs, datagrams and bytes of an edit and of a move on nine simulated servers with front logs and jumbo frames. Its JVM removes no allocations, so the count repeats to within a byte, with either compiler. Java 17 and 25 differ by 1%.

## A bug on the way

The hedge reshuffled the random seeds, and one then showed an edit without a time. A server that woke from a pause of 2 s read the heartbeats in its socket as fresh, and so found the clocks tied. `HeartbeatMonitor` now adds a heartbeat's delay, as far as its echo allows.
