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
