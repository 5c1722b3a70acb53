# Nine servers on separate machines

**The question, written before the run.** Do nine servers of eight cores, with the load on other machines, carry 150,000 edits a second for five minutes with a p99 of 50 ms? Do they ride out a pause, a return and a narrow link near their limit?
On one machine the generator shares the servers' cores, and is full at that rate. The software tunnels between the machines may decide the answer, so they are measured first.

## The tunnels

Each of nine machines sent datagrams of 600 bytes to the other eight for 4 s, and timed TCP handshakes meanwhile. No thread of Tessera takes part in those. The cells give the median machine.

| datagrams a second, each way | 100 | 10,000 | 20,000 | 40,000 | 80,000 | beside Tessera at the peak |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| round trip, p50; p99 in ms | 1.8; 3.3 | 1.7; 4.5 | 3.2; 14 | 4.1; 10 | 7.0; 159 | 7.6; 20 |

At the peak a server sends 52,000 packets a second, and its tunnel takes one and a half of its eight cores. A round trip from a load machine then takes 5.6 ms, with a p99 of 18.
**So the limit for one edit here is about 14 ms, and its p99 at least 25:** one round trip to the client, one to a follower, and a sync of 0.6 ms.

## Before the work on speed

These are single runs of `6fbae4d4` with the workload `peak`, from eight load machines of eight cores. The hypervisor withheld 2% of the median server's time and 10% of the worst one's. Every edit was applied, no answer was wrong, and all 20,000 boards matched at the end.

**The servers carry the peak, and no fault makes them collapse. The p99 is six times its limit, and a narrow link costs 31 s.**

| phase, with three lanes on six cores | p50; p99 of quiet boards, ms | longest wait | resends | views |
| --- | ---: | ---: | ---: | ---: |
| calm, 75 s | 29; 312 | 4.6 s | 5,047 | 0 |
| a pause of 3 s | 31; 254 | 1.4 s | 4,773 | 13,448 |
| a kill | 32; 303 | 1.8 s | 6,544 | 8,094 |
| its return after 8 s | 35; 286 | 3.2 s | 8,290 | 68,079 |
| one link is cut to 10 Mbit/s for 15 s | 47; 3,421 | 31 s | 43,119 | 521 |
| calm, with four lanes and 600 connections, 38 s | 33; 163 | 1.1 s | 0 | 0 |

Clients resent edits in the calm, because they left servers that were merely busy.

| where the time goes, in the last row's calm, in ms | typical edit | mean of the slowest 1% |
| --- | ---: | ---: |
| waits for the lane | 1.4 | 26 |
| admission | 0.03 | 122 |
| waits for a sequencer elsewhere | 3.9 | 25 |
| waits for its own disk | 4.2 | 17 |
| then waits for another member | 13 | 29 |
| is applied | 1.3 | 15 |
| waits for the gateway | 1.7 | 13 |
| all, within the server | 26 | 249 |

| percent, in the first row's calm | the median server | the last |
| --- | ---: | ---: |
| a lane runs | 81 | 85 |
| a lane has work, and waits for a core | 17 | 20 |
| the machine is idle | 26 | 27 |
| the disk is busy | 26 | 31 |

The typical edit waits for the tunnel. The slowest ones wait for admission on the server that is busiest at that moment.

## After the work on speed

This is one run of `190f98b4`, with three lanes and the same load and faults, on other machines. One server lost 24% of its time to the hypervisor, and the others at most 5%. A round trip between servers took 8.1 ms, with a p99 of 55, which is nearly three times the first run's. Every edit was applied, no answer was wrong, and all boards matched.

**The servers carried the peak for five minutes, but with far longer waits than before. Only the narrow link cost less.**

| phase | p50; p99 of quiet boards, ms | longest wait | views |
| --- | ---: | ---: | ---: |
| calm, all 295 s | 34; 2,546 | 32 s | 53,624 |
| its first 205 s, in six parts | 28 to 36; 303 to 1,080 | 14 s | 1,932 |
| a pause of 3 s, during the calm's backlog | 50; 9,626 | 29 s | 14,488 |
| a kill | 48; 2,399 | 8.1 s | 7,704 |
| its return after 8 s, which had caught up 20 s later | 38; 7,163 | 32 s | 53,069 |
| one link is cut to 10 Mbit/s for 15 s | 39; 2,471 | 13 s | 19,645 |

**The new rule for narrow links fired five times in the calm,** on five servers, and twice more after the narrow link had healed. Each time cost about 12,000 views. The worst waits began when four servers shed their work within 23 s. The tunnels were at their limit, so the jams were probably real, but shedding only moved them to the next server.

The first 205 s were worse than the first run too, without that rule. The slowest 1% of the edits spent 566 ms in admission and 189 ms waiting for a sequencer. We suspect the starved server, whose clients now [stay with it](../decisions/a-backlog-keeps-its-place.md) because no other has time. Two runs on different machines cannot tell the code's part from the machines'.

**What stands in the way** of a p99 of 50 ms here is first the tunnel, whose round trip alone has a p99 of 20 to 55 ms. Next, three lanes are over 80% busy at this rate, so one slow machine is full.
