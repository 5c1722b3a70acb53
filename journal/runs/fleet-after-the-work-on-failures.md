# 99 and 800 servers after the work on failures

**The question, written before the runs.** Among 800 one-core servers at Harborline's full load, is the longest wait after a zone's loss now under 6 s, does no board stop if a restart came just before, and does the feed keep up within 2 s?
Those three misses showed only at that size, where thousands of boards need one slow machine, and a consumer's boards lie on hundreds of servers. A run of 99 servers comes first, to find what it can for a ninth of the machines.

**The feed keeps up, and a narrow link costs about 3 s. The lost zone missed its limit by far: boards that needed one starved survivor waited for the whole outage.**
No answer was wrong, every edit was applied, and all boards matched at the end. A recorder ran through all faults of both runs, and found no broken promise of safety. It reported late answers and long refusals, but was not given the faults, and so did not judge them.

Each run was made once, with [`bench/fleet`](../../bench/fleet.md), at an MTU of 1,500. Traffic crossed software tunnels that use the servers' cores.

## 99 servers

The code was `7d0efbba` with the fix for narrow links, and without swaps. The servers carried their full share, 18,600 edits a second, where [earlier runs](ninety-nine-servers.md) had 70% of it.
The hypervisor withheld 6% of the median server's time and 60% of the worst one's. Five load machines were too few: they sent a tenth of the edits over 10 ms late, so the percentiles are partly theirs.

| phase | longest wait | p50; p99 of quiet boards, ms |
| --- | ---: | ---: |
| calm | 2.8 s | 17; 178 |
| beside 16 consumers of the feed, whose lag had a p99 of 1.0 s | 2.0 s | 24; 189 |
| the busiest sequencer's link is cut to 1 Mbit/s for 15 s | 3.5 s | 19; 168 |
| one server loses power, silently; it gets stand-ins; it returns | 0.6; 3.4; 1.0 s | 25; 125 at first |
| a zone is cut off, 17 s after that restart; it gets stand-ins | 5.7; 5.0 s | 47; 989 at first |
| the zone returns | 6.2 s | 24; 269 |
| all lose power | 36 s | 47; 23,365 |

## 800 servers

The code was `190f98b4`. The servers ran in pairs on 400 machines of two cores, as in [the earlier runs](eight-hundred-servers-under-faults.md), and 48 machines of six cores made the load. The hypervisor withheld 2% of the median machine's time and 34% of the worst one's, in a sample of two thirds of them.

One load machine, which drove 2% of the edits from one thread, ran 15 to 20 s late from the start. **The table leaves it out.** With it, the p99 of every phase but the last is 15 s or more, which is that lateness.

| phase | limit | longest wait | earlier | p50; p99 of quiet boards, ms |
| --- | ---: | ---: | ---: | ---: |
| calm | | 2.3 s | 1.8 s | 7.3; 38 |
| 32 consumers catch up; they follow | | 3.2; 3.9 s | | 8.2; 51, and 7.3; 47 |
| calm again | | 1.5 s | | 7.1; 48 |
| the machine of the busiest sequencer is cut to 2 Mbit/s for 15 s | 3 s | 2.9 s | | 7.1; 53 |
| a machine loses power, silently; it restarts after 39 s | 1 s | **1.5**; 0.9 s | 1.7 s | 7.1; 50 |
| a zone is cut off for 103 s, 17 s after that restart | 6 s | **112 s** | 31 and 60 s | 9.8; 853 at first, then 12; 501 |
| the zone returns | | 19 s | 8.3 and 16 s | 9.0; 173 |

The calm's p99 was 85 ms in the earlier runs, on machines that lost more time. One run cannot credit that to the code. Only the two servers behind the narrow link said that their link was too narrow.

**The feed** delivered 157,000 edits a second while it followed, against 67,000 before. A move is in it twice. Its lag had a p50 of 0.74 s, and a p99 of 1.2, 1.2, 1.5 and 2.2 s on the consumers' four machines, so one missed the limit of 2 s. A page waited 271 ms for news and 173 ms for its reads.
Beside it, the p99 of quiet boards lay between those of the calm phases before and after. That of busy boards was 88 ms, against 60 and 65.

**The restart stopped no board** that we could see. In the minute after the cut, the two restarted servers logged no board without a majority.

### Why the last ones were last

| the longest wait of each load machine after the cut | half | 90% | the last |
| --- | ---: | ---: | ---: |
| | 6.3 s | 101 s | 110 s |

The figures are those of the machines' progress lines. Eight machines had waits of over 90 s, ten more had 12 to 18 s, and the late one had 33 s.
The least possible wait is the time to notice the loss and change one view, which is under a second.

The survivor that was suspected most, 4,600 times, ran on the machine that lost 34% of its time, and that was idle for 0.4%. It could not read all of its input even in the calm, where its boards simply passed it by. Without the zone they needed it. It took 52 s to find the zone's servers gone, few of its 130 boards got a stand-in, and up to 43 had no majority. Moves spread the wait to the other boards of their ports.
We matched three of the eight machines' slowest ports with that server's log, and did not trace the waits of 12 to 18 s. [The bug's entry](../bugs/a-starved-survivor-holds-its-boards.md) has what the simulator showed.

### Where the time goes

The limit is two round trips and a sync, which took 2.5 to 8.7 ms, depending on the load machine. These are the servers' stage times for 14 million edits, mostly in the calm.

| stage, in ms | typical edit | mean of the slowest 1% |
| --- | ---: | ---: |
| the gateway is held up | 0.01 | 8.9 |
| waits for the lane | 0.33 | 24 |
| admission | 0.10 | 1.3 |
| waits for a sequencer elsewhere | 0.50 | 31 |
| waits for its own disk | 1.4 | 8.2 |
| then waits for another member | 3.3 | 16 |
| is applied | 0.16 | 6.5 |
| waits for the gateway | 0.43 | 10 |
| is forwarded, or waits for a view | 0.01 | 14 |
| all | 6.2 | 120 |

| percent | the median machine | 90% | the last |
| --- | ---: | ---: | ---: |
| a lane runs | 16 | 21 | 41 |
| it has work, and waits for its core | 22 | 33 | 55 |
| the machine is in the kernel or its interrupts | 41 | 47 | 51 |
| the hypervisor withholds it | 2 | 10 | 34 |

The median machine was idle for a quarter of the time. The typical edit is within about twice the limit, and the tail comes from the few machines that have no time to spare.
