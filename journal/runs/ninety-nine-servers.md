# 99 servers of one core, through every fault

**The question, written before the run.** Do stand-ins, the front log and the handling of slow servers work on real kernels? 99 one-core servers in three zones carry 70% of their share of Harborline's load, while one loses power, one has a narrow link, one is throttled to a third of its core, a zone is cut off, another server loses power a minute later, and then all do.
One machine has neither 99 cores nor 99 disks that can lose power. The answer also decides whether a run of 800 servers is worth its machines yet.

## The first run

**Every edit was confirmed, no answer was wrong, and no board needed an operator. Two of five limits on time were missed, and one throttled server caused the worse miss.**

This is one run of `946b5ec5` with [`bench/fleet`](../../bench/fleet.md): 12,975 edits a second on 1,732 boards, from five four-core machines, at an MTU of 1,500. Traffic crossed software tunnels that use the servers' cores.
Two round trips and a sync took 3 to 11 ms, depending on the load machine. The hypervisor withheld 3% of the median server's time, and 46% of the worst one's. A recorder ran through all faults, and its 41,894 confirmed edits broke no promise of safety.

| phase | limit | longest wait | p50; p99 of quiet boards, ms |
| --- | ---: | ---: | ---: |
| calm | a p99 of 75 ms | 0.8 s | 10; 63 |
| one server loses power, silently | 1 s | 0.9 s | 9.5; 65 |
| it returns | | 1.3 s | 11; 121 |
| one server's link is cut to 1 Mbit/s | 3 s | **4.3 s** | 9.5; 78 |
| two busy loops share one server's core, from here until the zone is back | | 1.6 s | 11; 362 |
| a zone is cut off | 5 s | under 1.5 s | |
| its stand-ins are placed, 18 s later | 5 s | **12.6 s** | 19; 373 |
| another server loses power, 65 s after the cut | no operator | 0.9 s | 14; 69 |
| the zone returns | 5 s | 3.0 s | 13; 163 |
| all servers lose power | 60 s | the backlog was gone after 53 s | |

**The stand-ins cost more than the failure did.** The throttled server was never suspected, and had not declared itself slow, so it was given 22 stand-ins and a seat in the directory.
Without the zone, all of its boards needed it. Each change of a roster stops a working board until its members have taken their steps, and that server installed only 15 views in the five seconds in which it caught up on its new boards. 55 of its 89 boards stood still for 8 s, and moves spread doubt through its cell.

The front log did not shorten a typical edit here. It waited 1.5 ms for its own disk and 3.9 ms for another member, against 1.6 and 3.3 on [800 servers without it](where-the-time-goes.md). The lane still waited for its core half as long again as it ran.

## The second run

`0dd375a24` gives a slow server no stand-ins, spreads the roster changes that need it over 8 s, sheds the work of a server that is far busier than its neighbours, and tells clients to leave it. It had the same load and faults, on other machines, which lost 9% of their time to the hypervisor instead of 5%.

**The two misses shrank, and returns got worse.** The recorder again found no broken promise. The figures cover only two of the five load machines, or 41% of the edits, because we gave the others back before we had their results. The longest waits may therefore have been longer.

| longest wait | limit | first run | second run |
| --- | ---: | ---: | ---: |
| calm, with the p99 of quiet boards | 75 ms | 0.8 s; 63 ms | 0.6 s; 60 ms |
| one server loses power | 1 s | 0.9 s | **1.5 s** |
| it returns | | 1.3 s | 4.3 s |
| a narrow link | 3 s | **4.3 s** | 0.7 s |
| a throttled server, with the p99 | | 1.6 s; 362 ms | 0.5 s; 63 ms |
| a zone is cut off, and gets its stand-ins | 5 s | **12.6 s** | 3.3 s |
| another server loses power | no operator | 0.9 s | 1.1 s |
| the zone returns | 5 s | 3.0 s | **7.0 s** |
| all lose power: the backlog is gone after | 60 s | 53 s | 39 s |

In the second run the single server started 10 s later, so stand-ins had taken its places. Its clients waited while it set its old replicas aside. The long waits after the zone's return were of single boards, 15 to 25 s after it, while the rosters changed back. Neither has been traced.
Servers shed their work 324 times, and 241 of those were for time that the hypervisor withheld.

## The third run

**The question, written before the run.** Why do single boards wait for seconds when a server or a zone returns? One machine has not shown those waits, and the second run's records do not cover them. This run has the same load and faults, and keeps every server's log and its slowest edits.

**The long waits at a return did not recur, and a narrow link cost one board the whole fault.** This is one run of `3c4678c0`, with the results of all five load machines. The hypervisor withheld 9% of the median server's time and 51% of the worst one's. No answer was wrong, every edit was applied, and the recorder found no broken promise.

| phase | limit | longest wait | p50; p99 of quiet boards, ms |
| --- | ---: | ---: | ---: |
| calm | a p99 of 75 ms | 0.8 s | 12; 58 |
| one server loses power, silently | 1 s | **1.1 s** | 16; 83 |
| it returns, after its stand-ins | | 1.2 s | 14; 67 |
| one server's link is cut to 1 Mbit/s for 15 s | 3 s | **13.3 s** | 12; 65 |
| two busy loops share one server's core, from here until the zone is back | | 0.7 s | 13; 85 |
| a zone is cut off | 5 s | 4.5 s | 19; 445 |
| its stand-ins are placed | 5 s | 2.0 s | 21; 200 |
| another server loses power, 60 s after the cut | no operator | 1.6 s | 18; 83 |
| the zone returns | 5 s | 2.5 s | 17; 189 |
| all servers lose power | 60 s | the backlog was gone after 34 s | |

The narrow server shed its work after 2.1 s, and every board but one was prompt again after 5 s. That board went on applying edits, but one planner's fell further behind each second. Servers that forwarded to it waited 0.4 to 1.6 s for each of its three members, and the narrow server had boards in doubt throughout.
We suspect a chain of moves that each took a second or more, since a client's moves go one at a time, but the logs do not prove it.
We added the scene `narrow` to `simulate starved`. With 27 servers at this load, four seeds had longest waits of 2.7 to 3.8 s, all within the first 6 s, and none over 50 ms after that. So the simulator shows the slow onset, but not the board that stayed slow. It drops what exceeds the rate, where the real link may have queued it.

A fourth run, to try the later changes to links and view changes, was planned but not made.
