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
