# Where the time goes at full size

**The question, written before the run.** At Harborline's full size, where does a typical edit spend its time, and where do the slowest 1%? Are the machines busy, or do they wait, and why are the last ones last?
One machine cannot answer, since it has neither hundreds of kernels and disks nor the traffic between unrelated servers. A surge to three times the load then looks for the limit.

## 800 servers, before the work on speed

**800 one-core servers carried 150,000 edits a second on 20,000 boards, and then 449,000. A typical edit took 1.9 times the limit, and the p99 took 4.7 times.** No answer was wrong, every edit was confirmed, and all boards' final states matched.

This is one run of [`bench/fleet`](../../bench/fleet.md), with the servers of `561a1152`. No more than 500 machines were to be had, so the servers ran in pairs on 400 two-core virtual machines, each pinned to one core. 46 four-core machines made the load.
The traffic crossed software tunnels at an MTU of 1,500, which use the same cores, and the processors differed in speed by up to a factor of two. The calm lasted 120 s, after 100 s of load.

**The limit** is two round trips around one sync: from the client to a server, and from there to a second member. Each load machine measured that before the load, and the table has the median machine's. It assumes that the servers compute nothing.

| as the clients saw it, in ms | typical (p50) | slowest 1% (p99) |
| --- | ---: | ---: |
| the limit | 4.8 | 11 |
| an edit of a quiet board | 9.0 | 53 |
| an edit of a busy board | 11 | 65 |
| a move | 34 | 163 |
| at 449,000 a second: quiet, busy, moves | 36, 47, 149 | 219, 395, 634 |

The longest wait was 2.3 s in the calm and 7.6 s in the surge. The calm installed 2,011 views. The fleet was ready 28 s after the last server had been started, and made its boards in 36 s.

The next table is from the servers' own [stage times](../../docs/slow-edits.md), for 14.4 million edits of one board. The client's round trip, about 2 ms, is not in it.
The last three columns show the long tail over machines. They give each server's mean time in the stage, for the median server, the 90th percentile and the last.

| stage, in ms | typical edit | mean up to the 90% | mean of the slowest 1% | half of the servers | 90% | the last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| the gateway is held up | 0.01 | 0.02 | 8.9 | 0.04 | 0.28 | 10.0 |
| waits for the lane | 0.26 | 0.30 | 12.0 | 0.27 | 0.70 | 12.6 |
| admission | 0.06 | 0.06 | 0.9 | 0.07 | 0.11 | 1.3 |
| waits for a sequencer elsewhere | 0.45 | 0.63 | 14.5 | 0.06 | 0.51 | 19.2 |
| waits for its own disk | 1.61 | 1.66 | 18.3 | 1.61 | 3.11 | 28.0 |
| then waits for another member | 3.25 | 3.29 | 18.8 | 3.84 | 5.28 | 18.7 |
| is applied | 0.11 | 0.12 | 4.7 | 0.13 | 0.27 | 4.9 |
| waits for the gateway | 0.41 | 0.44 | 8.6 | 0.45 | 0.92 | 8.4 |
| is forwarded, or waits for a view | 0 | 0 | 2.0 | | | |
| all | 6.2 | 6.5 | 88 | | | |
| each server's own p50; p99 | | | | 5.6; 23 | 9.2; 49 | 37; 983 |

This is what the machines did in the calm, from [`bench/sample-machine`](../../bench/sample-machine), in percent of a core.

| | the median server | 90% | the last |
| --- | ---: | ---: | ---: |
| the server computes, with its system calls | 30 | 39 | 53 |
| of that: the lane; the log's two threads; the gateway; the compiler | 15; 8; 3; 3 | | |
| the machine is busy, with the tunnel and the interrupts | 66 | 76 | 82 |
| withheld by the hypervisor | 3 | 12 | 51 |
| idle while the disk works; idle otherwise | 6; 23 | | |
| **the lane has work, and waits for its core** | **27** | **40** | **55** |
| the log's writer; its marker; the gateway wait for their core | 17; 13; 9 | 24; 17; 18 | 28; 23; 34 |
| the pair's disk is busy | 25 | 29 | 35 |
| the pair sends, in Mbit/s | 6 | 14 | 73 |

**Up to the 90%, an edit mostly waits, and not for the disk or the wire themselves.** An idle sync took 0.5 ms, but an edit waited 1.6 ms for its own disk. An idle round trip and a sync take 2.4 ms, but the other member answered after 4.9.
The rest is queueing for the one core. A server took 188 edits a second, and paid for each with 6.2 datagrams and 2.2 batches of the log, each of which is two syncs on two threads.
Every one of those wakes a thread, and the threads waited for the core twice as long as they ran. The tunnel, which a real network card would spare, took more of the core than the server did.

**The last ones were last because of their machines.** The tenth of the servers with the worst p99 lost 18% of their time to the hypervisor, and the worst eight lost 37%, against 3% for the better half.
They applied no more edits than the middle ones (1,000 a second), and their processors were only 6% slower. 122 servers lost over a tenth of their time, and half of the sampled edits over 100 ms waited for one of them.
The slow servers' own clients suffered most. Such a server passes its tokens on, but its clients stay, which is the 14.5 ms that the slowest edits waited for a sequencer elsewhere.

**At three times the load the machines were full.** They were idle for 5% of the time, and lost 14% to the hypervisor. Batching rose, so an edit cost 657 µs and 3.4 datagrams instead of 1,692 and 6.2. The p99 was back to the calm's within 10 s.

### What follows from it

1. For the typical edit, give each machine less to do: one write for each batch instead of two syncs on two threads, and fewer hand-overs between threads.
2. For the tail, move the slow servers' work: their clients must leave them, as their tokens do.
3. A move takes as long as four edits, and its p99 is the fleet's worst figure.

## Nine servers on one machine, after the front log

**Up to 110,000 edits a second, an edit takes about a quarter of the time that it did. The top rate did not rise, and an edit costs more CPU.** At 150,000 the new commit collapsed in two runs of three, as the old one did, and applied less when it did.

The old commit, `b0d55633`, and the new one, `700ee114`, took turns on one 32-core virtual machine, each with its own generator. [performance.md](../../docs/performance.md#nine-servers-on-one-machine) has the rig and the command. The compiler was trained beforehand.
The commits differ in much more than the [front log](../decisions/front-log.md), so this shows no change's gain by itself. The rows are in the order of the runs, and none was discarded. The limit program was not run again.

| p50; p99 in ms | withheld by the host, core-seconds | 30,000/s | 75,000/s | 110,000/s | 150,000/s | applied of 150,000 | unanswered at the end |
| --- | ---: | --- | --- | --- | --- | ---: | ---: |
| old | 10 | 11.9; 54 | 39; 1,368 | 43; 244 | 328; 8,913 | 127,161 | 7,668 |
| new | 2 | 1.99; 13.4 | 3.71; 14.0 | 7.0; 44 | 508; 12,976 | 116,953 | 13,746 |
| old | 1 | 9.0; 40 | 15; 90 | 26; 336 | 219; 1,499 | 143,094 | 0 |
| new | 3 | 1.81; 8.5 | 3.81; 20.1 | 7.9; 48 | 83; 367 | 147,669 | 0 |
| old | 34 | 8.1; 36 | 17; 223 | 35; 200 | 602; 9,044 | 126,200 | 3,855 |
| new | 8 | 1.90; 9.5 | 4.16; 16.1 | 9.8; 82 | 537; 9,896 | 111,725 | 9,755 |
| the limit program | | 1.4; 2.0 | | | 2.5; 4.3 | | |

Only the third old run was somewhat starved, by 0.7% of the machine's time. So the host does not explain the collapses. No answer was wrong, and no view changed. Up to 53 of the 20,000 boards had an unanswered edit, and could not be compared at the end.
The old commit was slower here than `7e778559` had been on another machine (5.9 to 7.4 ms at 30,000), so the gain may be smaller elsewhere.

| each of the three runs | 30,000/s | 75,000/s | 110,000/s | 150,000/s |
| --- | --- | --- | --- | --- |
| p99 of moves in ms, old | 98; 65; 64 | 991; 132; 259 | 324; 391; 258 | 3,916; 1,130; 4,391 |
| the same, new | 19.6; 12.6; 14.9 | 26; 32; 29 | 65; 71; 102 | 6,160; 424; 6,488 |
| servers' CPU in µs an edit, old | 417; 433; 472 | 231; 228; 241 | 189; 189; 188 | 183; 164; 180 |
| the same, new | 773; 730; 738 | 316; 313; 315 | 223; 223; 223 | 200; 167; 212 |
| busy lanes of 18, old | 5.0; 5.6; 6.6 | 9.5; 9.7; 10.8 | 13.3; 13.2; 13.4 | 15.5; 15.8; 15.0 |
| the same, new | 8.9; 9.2; 9.5 | 12.2; 12.2; 12.7 | 13.4; 13.7; 14.0 | 12.6; 13.6; 13.0 |
| p99 of the generator's lateness in ms, old | 0.5; 0.4; 0.5 | 1.0; 0.6; 0.8 | 3.5; 37; 23 | 196; 913; 590 |
| the same, new | 0.5; 0.5; 0.5 | 0.6; 0.6; 0.6 | 1.2; 4.1; 5.3 | 455; 299; 391 |

The next table has the new commit's mean time in each [stage](../../docs/slow-edits.md), in ms: the rise of `tessera_edit_STAGE_nanos_total` over that of `tessera_edits_started_total`, from `report.json`.
It is a mean over all edits, so a move spends about twenty times the figure of `other_boards`. The first three columns are the medians of the three runs.

| stage | 30,000/s | 75,000/s | 110,000/s | 150,000/s, the best run | the two collapses |
| --- | ---: | ---: | ---: | ---: | ---: |
| `socket` | 0.06 | 0.10 | 0.90 | **21.3** | **178; 206** |
| `lane_queue` | 0.04 | 0.19 | 0.38 | 1.3 | 2.5; 2.8 |
| `admission` | 0.01 | 0.01 | 0.03 | 1.1 | 48; 19 |
| `ordering` | 0.02 | 0.22 | 0.53 | 2.4 | 62; 63 |
| `own_disk` | **0.80** | **1.15** | **1.71** | 3.6 | 24; 28 |
| `majority` | 0.31 | 0.80 | 1.69 | 7.4 | 36; 35 |
| `delivery` | 0.03 | 0.11 | 0.32 | 1.4 | 5.1; 3.8 |
| `other_boards` | 0.22 | 0.43 | 0.80 | 2.9 | 21; 21 |
| `gateway_queue` | 0.26 | 0.61 | 1.55 | 8.0 | 66; 59 |
| `forwarded` and `unordered` | 0 | 0 | 0 | 0 | 13; 18 |
| all | 1.75 | 3.6 | 7.9 | 49 | 455; 456 |

### What now stands in the way

1. **At the peak, the gateways.** Their two stages are over half of an edit's time, while the lanes are busy for only three quarters of theirs. The nine gateways share eight cores with the compilers, archives and collectors.
   Commit `d9d665b9` has since [let those threads use the lanes' cores](../experiments/sharing-cores.md). It is not in these runs, so this ladder must be run again.
2. **Overload lowers the rate.** In the collapses the servers applied little more than they had carried calmly ten seconds before, and the clients resent 47,000 and 61,000 edits. The cause was not traced.
3. **CPU.** The lanes' time in the kernel rose from about 14 to 57 µs an edit over a whole run, probably because a pinned lane polls while its write is under way. The lanes' own time rose too, from 111–121 to 135–150 µs. At 30,000 a second the servers now use 22 cores instead of 13.
4. **At low rates, the disk and the tail.** The median is within 0.6 ms of the limit, and nearly half of the mean is the server's own write. The p99 is still four to seven times the limit's.
   The collector is one suspect: it stops each server for about 23 ms at a time, which is 0.2% of the time at 30,000 a second and 0.4% at 75,000. Means cannot say more about the tail.
5. **The generator.** At 150,000 a second its own lateness is as large as the best run's p99, so a p99 of 75 ms cannot be shown until it has more room.
