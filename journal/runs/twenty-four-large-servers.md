# 24 servers of eight cores

**The question, written before the run.** Harborline would buy fewer and larger servers than 800 of one core. Do 24 servers of eight cores, with TLS, carry the peak with a short wait, does a failure at the peak stay short, and at what rate do they saturate, and on what?
One machine cannot give each server its own disk and spare cores.

**The machines could not answer it.** They carried 150,000 edits a second with no wrong answer, but their tunnels and hosts decided the waits. The run did show two failures that last far too long.

The code was `d3a0c634`, before the front log. 24 servers and 20 load machines had eight cores each, at an MTU of 9,000. Each column is one run.

| in the calm | 5 lanes, the default | 2 lanes |
| --- | ---: | ---: |
| p50 and p99 of quiet boards, ms | 60; 547 | 65; 1,409 |
| time that the hypervisor withheld: mean and worst server | 16%, 58% | 20%, 51% |
| cores that a server used; µs an edit | 2.9; 475 | 2.3; 371 |
| datagrams an edit | 2.7 | 1.6 |
| cores' worth of time in which lanes had work, and waited for a core | 2.1 | 0.3 |
| a typical edit's wait for its own disk; then for another member, ms | 7.5; 23 | 6.7; 17 |

All of a machine's traffic passes through one thread of the tunnel, at about 20,000 packets a second each way. A TCP handshake between two servers, which involves no thread of Tessera, took 9 to 11 ms under that load, and 1.3 to 1.9 ms without it.
We first blamed the lanes, since 120 of them have little to batch for each other. Two lanes did save 40% of the datagrams and a fifth of the processor time, but the wait stayed. We did not raise the load further, since that would have measured the tunnel.

| fault, with 5 lanes | must hold | longest wait |
| --- | ---: | ---: |
| the calm itself | | 8.6 s |
| one server loses power; it returns | 1 s | 1.8; 10 s |
| one server's link is cut to 5 Mbit/s for 15 s | 3 s | 23 s |
| a zone is cut off for 20 s, from the clients too | 5 s | 41 s |

**A limping server turns a lost zone into an outage.** The server that had lost 58% of its time to the hypervisor was suspected 408 times during the cut. Before that, its boards had simply passed it by. Without the zone they needed it, so up to a tenth of a server's boards had no majority.
Moves spread the harm: after 20 s one board in seven was in doubt, and the number was still growing. The other boards went on, with a p50 of about 100 ms.

## The second run

**The question, written before the run.** Do the cures for limping servers, which were tried only on servers of one core, also end the waits of 23 and 41 s on servers with five lanes and TLS? The load is 60,000 edits a second on 8,000 boards, which is about what the tunnels can carry without deciding the waits.

**The hosts again decided the waits, but the run showed why stand-ins come late.** This is one run of `f727f805` with eight load machines. The hypervisor withheld 14% of the median machine's time, and 55% of the worst server's. Two round trips and a sync took 3 to 18 ms.
No answer was wrong, every edit was applied, and the recorder found no broken promise.

| phase | limit | longest wait | p50; p99 of quiet boards, ms |
| --- | ---: | ---: | ---: |
| calm | a p99 of 25 ms | 5.5 s | 30; **547** |
| one server loses power, silently | 1 s | **4.6 s** | 35; 351 |
| it returns | | 3.0 s | 33; 486 |
| the worst server's link is cut to 5 Mbit/s for 15 s | 3 s | **7.8 s** | 30; 616 |
| a zone is cut off, and gets stand-ins | 5 s | **8.8 s** | 63; 3,225 |
| another server loses power, 60 s after the cut | no operator | **until the zone returned, 30 s later** | 37; 29,598 |
| all servers lose power | 60 s | 39 s | 32; 16,388 |

**After a minute, only a third of the boards had their stand-ins.** The 16 servers took about 24 a second in all. The directory gives a stand-in to the emptiest server of a zone, and waits while that one has 32 replicas arriving. A slow server's stand-ins are sent elsewhere only after 5 s, so it stays the emptiest, and every board waited for its turn there.
A server that has no turn free now comes after the others of its zone. In `StandInPlannerTest`, with one of 24 servers stuck, 32 of 4,000 boards are then left without a spare member, against 1,894 before.

## The third run

**The question, written before the run.** With that change, does every board have its stand-in within a minute, and so ride out the second loss of power? The load and the faults are those of the second run.

**The stand-ins came six times as fast, but a handful of boards still waited for the zone.** This is one run of `4d617fe8`. The hypervisor withheld 20% of the median machine's time, and 43% of the worst one's. No answer was wrong, every edit was applied, and the recorder found no broken promise.

| phase | limit | longest wait | second run | p50; p99 of quiet boards, ms |
| --- | ---: | ---: | ---: | ---: |
| calm | a p99 of 25 ms | 3.2 s | 5.5 s | 28; **163** |
| one server loses power, silently | 1 s | **2.5 s** | 4.6 s | 31; 225 |
| it returns | | 2.1 s | 3.0 s | 32; 173 |
| one server's link is cut to 5 Mbit/s for 15 s | 3 s | **14 s** | 7.8 s | 30; 173 |
| a zone is cut off, and gets stand-ins | 5 s | 2.2 s | 8.8 s | 38; 321 |
| another server loses power, 60 s after the cut | no operator | **35 s, until the zone returned** | 42 s | 29; 154 |
| all servers lose power | 60 s | 39 s | 39 s | 30; 19,568 |

About 6,000 stand-ins were placed in 45 s, and the last ones were still arriving at the second loss of power. Afterwards 22 replicas had no majority, against about 1,000 in the second run. Their boards would have needed an operator if the zone had stayed away.
The narrow link held up some edits for nearly the whole fault, as it did [among 99 servers](ninety-nine-servers.md#the-third-run). That has not been traced. The machines differ from run to run, so only the stand-ins' rate can be credited to the change.
