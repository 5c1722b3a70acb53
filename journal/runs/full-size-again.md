# Harborline on separate machines, a second time

**Decision:** A server whose processor is being stolen passes its tokens on. A surge moves no replicas, a lookup asks further keepers for only 1.5 s, and the Java client searches a whole roster. The batching policy stays as it was.
**Commits:** those up to `2dbf014a`. **Status:** still holds. The run of 468 machines missed most limits on time, and 800 have not been run again.

Each question was written down before its run.

## The questions

- **99 one-core machines:** do lanes, the single sync, the archive's thread and the quick restarts keep the fleet's limits on machines that have one core, and a kernel and a disk of their own? One machine has too few cores for several cells of such servers at their full load.
- **800 of them:** does the fleet now recover from a surge, from a zone's loss and from a loss of power? [It did not the last time](earlier-measurements.md#on-separate-one-core-machines), although 99 did. Only that size has the busiest boards and the traffic between hundreds of unrelated servers.
- **99 again, in the calm:** the first run missed the limits on the p99. Which of the batching policy's waits decide it? Most of the cost of a packet or a sync is the hypervisor's there, so neither one machine nor the simulator can tell.
- **99 a third time:** does a server whose processor is being stolen avoid the calm's view changes by passing its tokens on? Only real hosts steal time in that way. The run also shows whether the new socket and file code works there, before 800 machines depend on it.
- **468 instead of 800:** no more than 500 machines were to be had. This size asks the same question as far as it can, with several boards at 2,000 edits a second and sixteen cells.

## The runs

Each column is one run of [`bench/fleet`](../../bench/fleet.md), on other machines. A small program on each server also read its metrics and `/proc` every 5 s.
The servers that died or paused each led one of the four busiest boards. A zone that was cut off still reached the clients. After a loss of power we removed the boot marks, which the platform's fault keeps.
No run gave a wrong answer or left an edit unconfirmed, and in these three the final state of every board matched.

| | must hold | 99, `6ce956f9` | 99, `81bf920e`, with the trials below | 468, `42d141dc` |
| --- | --- | --- | --- | --- |
| time stolen from the mean server in the calm | | 5% | 2% | 9% |
| all ready; all boards made | 60; 120 s | 25; 14 s | 28; 14 s | 32; 38 s |
| calm: p99 of quiet boards, busy boards and moves, ms | 50, 75, 150 | **55, 78, 173** | 28, 41, 80 | **93, 96, 183** |
| calm: views; datagrams per edit | 0; 6 | **197**; 5.6 | **216**; **just over 6** | **2,457**; 5.7 |
| one server loses power; pauses: longest wait | 1 s | 0.85; 0.83 s | | **2.4; 1.1 s** |
| 1% loss: views | 0 | 0 | | **271** |
| a zone is cut off; healed: longest wait, in the worse of two | 3 s | 1.5; 2.7 s | 1.6; 1.3 s, once | **4.3; 5.8 s** |
| a restart while it is away, after SIGKILL; SIGTERM: longest wait | | 23; **40 s** | not run; 19 s | **34; 42 s** |
| three times the load: share of the best rate | 80% | 99% | 99% | 99% |
| p99 from 10 s after that | as in the calm | **60, 80, 189** | 39, 60, 129 | **65**, 69, **158** |
| all lose power: the backlog is gone after | 60 s | 36 s | 45 s | **150 s** |

No board needed an operator. Where a restart's wait is bold, its backlog outlasted the phase.

`torture load` recorded clients through the faults of each of these runs, and we checked the records with the lists of faults. Every check of correctness held.
The first broke REFUSAL_TIME once, and the second broke nothing. The third broke REFUSALS_END once, with refusals 2 to 5 s after a healing began. That healing took 7 s to reach all machines, which a list of faults cannot say, so the server may still have been cut off.

## What we fixed

**A client never reached the end of a roster.** Every third attempt goes to a server outside the roster, and the next began at the roster's start again. The first three members of one board were in the lost zone, so an edit waited for 39 s, although its board had worked again after 13.
The search now goes on where it was, and tries last the servers that have lately served no board. In the new scene `simulate starved --scene away --servers 30 --pipelined --load 0.4`, the longest waits on two seeds fell from 14.4 and 17.0 s to 11.7 and 11.8 s, of which the server is down for 7. The two changes were not measured apart.

**A refusal on the minority side took over 4 s.** A server with an excerpt asked seven keepers in turn for a board that had been made during the partition, and each searched for the directory. That needs more than 64 servers, so no local test had seen it.
We first gave the other keepers 600 ms, but the first alone can take 1.5 s. That first keeper's search is still bounded only by the request's timeout.

**A surge moved replicas.** Rates were reported after 10 s, so boards left hot servers in the middle of the surge, and their history was still being copied 20 s after it. The archives took up to a third more edits than were applied during the surge, and three quarters more just after it.
A new rate must now account for a quarter of its board's edits, or last for 90 s. A fixed long wait would have left a new fleet's hot servers hot for that long. On 468 machines the surge copied no history.

**The calm's view changes came from the hypervisor.** We had guessed at collections, but their median was 17 ms. In the first two runs, 35 of the 36 false suspicions that several neighbours shared were of a server that was losing 29% or more of its time, and mostly had been for seconds.
The server can see that coming in `/proc/stat`, and now declares itself slow, unless many neighbours have. A longer timeout would have needed over 540 ms, on every real failure too.

The evidence for its gain is weak. Switched on and off every 40 s, it gave p99s of 25, 36 and 69 ms against 30, 43 and 88, and no view against 216. But those hosts stole little, and the 216 came from two machines that stopped without warning.
On 468 machines, a dozen or more neighbours suspected a server 142 times in the calm. In 93 of those cases it was already slow, though we did not record for which reason.

## What gained too little

All servers switched between variants every 10 s, for eight minutes on `2c60cab8`, so that the hosts' noise fell on all alike. The p99 is the median over the load machines' seconds.

| variant | p50 of quiet boards | p99: quiet, busy, moves | datagrams per edit | µs per edit |
| --- | --- | --- | --- | --- |
| as it is | 10.4 ms | 49, 51, 125 | 5.56 | 1,278 |
| 4 ms between syncs, which halves them | 11.1 | 44, 46, 114 | 5.55 | 1,185 |
| batching begins 20 points of utilisation earlier | 14.0 | 49, 47, 125 | 5.36 | 1,175 |
| 20 points later | 8.2 | 42, 46, 105 | 5.82 | 1,282 |
| later, and 4 ms between syncs | 10.1 | 39, 49, 108 | 5.75 | 1,239 |
| hedging at the 80th percentile | 10.1 | 47, 51, 125 | 5.63 | 1,293 |
| a link's gap stretches a third as much | 10.1 | 44, 49, 118 | 5.61 | 1,323 |
| no pacing of turns below 90% | 9.0 | 44, 50, 114 | 5.58 | 1,367 |

A milder mix of later batching and rarer syncs gained 6 to 9% of that p99 in the third run, but took 6.12 datagrams against 5.90, which is over the limit. Without it, the overall p99s of that run were 29, 43 and 85 ms. Rarer syncs alone deserve another trial.
A tenuring threshold of 1, on every second server, cut the median collection from 11 to 7 ms and left the p99 at 52.

## What 468 machines showed, and is not fixed

**The hosts were much busier.** A tenth of the servers lost over 22% of their time, and one lost 59%. Seven of the 29 load machines lost over a quarter, which counts as latency. The other 22 had a quiet p99 of 42 to 99 ms, and mostly about 50.
The calm alone had waits of 2.1 s, so the phases with a single fault cannot be judged. In the 3 s after the injected death the longest wait was 0.51 s, and the 2.4 s came 14 s later, when another machine stood still. A partition took 6 to 14 s to reach all machines.
None of that shows that the limits would have held on quiet hosts.

**A late server is still sent more, by servers that share no board with it.** After the loss of power, 97% of the backlog's peak of 1.5 million edits was gone after 80 s. The rest waited for a few slow machines, because a board of three then needs all its members.
One of them was suspected 50 times a second by 380 different servers, each of which monitored it anew for a forwarded request or a step of a move. About 1,200 datagrams arrived in each second, and it read 500 or fewer. Its socket overflowed for 45 s, its neighbours found its echoes too old, and it installed no view for 90 s.
That load grows with the fleet. A memory of recent suspicions would not help much, since the median server tried only four times in a minute.

We tried two cures in the simulator, on one seed, and kept neither. The scene was `--scene power --pipelined --servers 90 --keepers 9 --boards-each 10 --load 0.12 --far-moves 100 --no-watchers --fault-seconds 3`, patched so that one machine was 9 or 14 times slower.
That machine fell into the same state, and hellos were half or more of its input for the first 10 s.

- **Fewer hellos on a link that has a session** saved a tenth to a fifth of them, and changed nothing else in the 15 s that we ran.
- **Answering only four hellos a second from unknown servers while datagrams wait** left it with 35 sessions instead of 89. None of its boards worked after 35 s, with or without that.

In that scene its neighbours and clients are thus enough to keep it down, so **we have not shown that the unrelated servers are the cause** on real machines. The next thing to try is to drop the datagrams that have waited too long in its socket, since their echoes prove nothing.

**A single restart is slow for similar reasons.** It took 11 to 13 s to listen and 35 to 40 s until all boards worked, against 5 and 10 s in the first run. Before it listened, the gateway had 15% of the core, presumably for reconnecting clients, and the quick compiler 20%.

`tessera prepare` failed on one machine of the 468. We did not find out why.

## Goodput in a saturated fleet

`CollapseTest.aFleetThatIsSaturatedEverywhereKeepsItsGoodput` began to fail when the datagram trains were removed, which changed the sizes of datagrams. These are the edits a second in its last four seconds.

| seed | 4 | 6 | 7, the test's | 8 | 9 | mean |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `7e172718` | 7,020 | 6,840 | 6,893 | 6,843 | 6,351 | 6,789 |
| `ee6abcdb` | 6,840 | 6,517 | **5,885** | 6,878 | 6,424 | 6,509 |
| the same, with gaps of up to a third of the round trip | 7,041 | 6,453 | 6,024 | 6,975 | 6,369 | 6,572 |

Undoing `81bf920e` or `df672a2e` changed nothing. Undoing `13790cd8` passes the test, as do the longer gaps, but neither gains more than the seeds differ. So neither was kept, and the test is expected to fail until the cause is found. The client's changes have not been tried.

## 99 and 468 servers side by side

Each size ran once. Misses are in bold.

| | must hold | 99 servers, `6ce956f9` | 468 servers, `42d141dc` |
| --- | --- | --- | --- |
| edits a second; boards | | 18,560; 2,475 | 87,750; 11,700 |
| time that the hypervisor withheld: mean and worst server | | 5%, 19% | 9%, 59% |
| all ready after a simultaneous start | 60 s | 25 s | 32 s |
| all boards made | 120 s | 14 s | 38 s |
| five calm minutes: p99 of quiet boards, busy boards and moves, ms | 50, 75, 150 | **55, 78, 173** | **93, 96, 183** |
| calm: views installed; datagrams per edit | 0; 6 | **197**; 5.6 | **2,457**; 5.7 |
| one server loses power; pauses for 3 s: longest wait in the fleet | 1 s | 0.85; 0.83 s | **2.4; 1.1 s** |
| 1% of packets are lost: views | 0 | 0 | **271** |
| a zone is cut off; is healed: longest wait | 3 s | 1.5; 2.7 s | **4.3; 5.8 s** |
| a server restarts while that zone is away: boards that need an operator | 0 | 0 | 0 |
| its backlog is gone after | before the zone returns | **45 s, of 38** | **49 s, of 40** |
| three times the load for 30 s: share of the best rate | 80% | 99% | 99% |
| the p99 from 10 s after that, ms | 50, 75, 150 | **60, 80, 189** | **65**, 69, **158** |
| all lose power: the backlog is gone after | 60 s | 36 s | **150 s** |

The hosts decide much of this. Among the 468, some machine stood still for over 200 ms about every two seconds, so even the calm had waits of 2 s. On quieter hosts, 99 servers had a calm p99 of 29, 43 and 85 ms.
After the loss of power, a few slow machines received more datagrams than they could read, and took up to two minutes to rejoin. Their boards of three waited for them.

[Much older code](earlier-measurements.md#on-separate-one-core-machines) carried 150,000 edits a second there, but did not recover from a surge or a loss of power while the load lasted.

In [the simulator](../../testing/sim/README.md#one-core-machines), an earlier version with 3,200 one-core servers was ready in 35 s, and carried 486,000 edits a second for two seconds with no view change.
Its latencies are not predictions. [The journal](earlier-measurements.md#800-and-3200-simulated-one-core-machines) has the commands.
