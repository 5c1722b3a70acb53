# 800 servers under faults

**The question, written before the run.** Does the directory carry the 15,000 stand-ins of a lost zone, and how soon do 20,000 boards work after all servers lose power? What do a feed and a search over all boards cost at that size, and where does an edit's time go now that there is a front log?
[99 servers](ninety-nine-servers.md) cannot answer. Their directory had a ninth of the work, most of them were keepers, and they had little traffic between unrelated servers.

**No answer was wrong, and no board needed an operator. The calm met its limit, and every fault missed its own.** The directory placed the stand-ins in about 100 s, but single boards waited up to a minute meanwhile. After a loss of power, the backlog took 157 s.

This is one run of `2454fbd71` with [`bench/fleet`](../../bench/fleet.md), at 150,000 edits a second on 20,000 boards. No more than 500 machines were to be had, so the servers ran in pairs on 400 two-core machines, each pinned to one core. 46 four-core machines made the load.
Traffic crossed software tunnels at an MTU of 1,500, which use the servers' cores, and a fault can take half a minute to reach every machine. The hypervisor withheld 6% of the median machine's time and 47% of the worst one's, and the median machine was idle for 23%.

A recorder ran through all faults, and its 32,410 confirmed edits broke no promise of safety. One load machine had not finished when we took its results, so 400 boards were not compared at the end.

| phase | limit | result | p50; p99 of quiet boards, ms |
| --- | --- | --- | ---: |
| calm | a p99 of 100 ms | met for quiet boards; busy ones had 118 ms, and moves 239 | 13; 85 |
| one machine, with two servers, loses power | 1 s | **1.7 s**, which the calm also had | 10; 80 |
| a zone is cut off: the first 10 s | 6 s | 4.4 s | 18; 547 |
| its stand-ins are placed | within 90 s, and no wait over 6 s | **about 100 s; 60 s** | 25; 531 |
| the zone returns | | 16 s | 19; 261 |
| all lose power | 99% of boards in 60 s, all in 120 s | **The backlog took 157 s.** | 114; 56,713 |

After the loss of power, 80,490 of 21 million edits were never applied: the clients gave them up as refused, or the generator dropped them while it had too many open. By the servers' logs, about 6,000 of some 90,000 replicas were still catching up 50 s after the restart, and about 100 after 100 s.

## Why boards waited

**Without the zone, every board needs both of its other members, and a few of those limp.** The most suspected server was suspected 870 times in two minutes, and it also had the most boards without a majority. It lost only 13% of its time to the hypervisor, but its machine was idle for just 7%.
The stand-ins add a snapshot and two view changes for each board, on machines that are already full. [24 servers](twenty-four-large-servers.md) showed the same, and the cures that helped [99 servers](ninety-nine-servers.md) with 70% of this load were not enough.

Servers also shed their work far too often. They did so about 300 times for being "far busier than their neighbours" while the load began, and 98 times in the three calm minutes after that. After the loss of power, they logged 1,944 times that they could not read all their input. A simulation later showed that the first rule can cascade round a busy board, and it was narrowed after this run.

`tessera status` through a server that is no keeper gave no answer from the cut until a minute after the zone's return. Two of three direct requests then took 3.1 and 4.0 s, and the third timed out.

## Where the time goes

The limit is two round trips and a sync, which took 3.1 to 11 ms, depending on the load machine. These are the servers' own stage times for 9.7 million edits in the calm, beside [the earlier run](where-the-time-goes.md), whose machines lost half as much time.

| stage, in ms | typical edit | earlier | mean of the slowest 1% | earlier |
| --- | ---: | ---: | ---: | ---: |
| the gateway is held up | 0.04 | 0.01 | 13.2 | 8.9 |
| waits for the lane | 0.53 | 0.26 | 18.0 | 12.0 |
| admission | 0.07 | 0.06 | 0.9 | 0.9 |
| waits for a sequencer elsewhere | 0.87 | 0.45 | 30.4 | 14.5 |
| waits for its own disk | 2.15 | 1.61 | 12.3 | 18.3 |
| then waits for another member | 4.93 | 3.25 | 22.7 | 18.8 |
| is applied | 0.18 | 0.11 | 6.6 | 4.7 |
| waits for the gateway | 0.67 | 0.41 | 10.5 | 8.6 |
| is forwarded, or waits for a view | 0 | 0 | 11.1 | 2.0 |
| all | 9.4 | 6.2 | 126 | 88 |

| percent of a core | the median server | 90% | the last |
| --- | ---: | ---: | ---: |
| the lane runs | 16 | 19 | 27 |
| the lane has work, and waits for its core | 31 | 43 | 61 |
| the log's writer runs; waits | 7; 19 | 8; 24 | 10; 33 |
| the compiler runs; waits | 5; 12 | 8; 26 | 14; 85 |

**The front log brought no visible gain at this size, and the run was slower than the earlier one.** Different machines and an earlier calm, with more compiling, explain part of that, and the shedding may explain the doubled wait for a sequencer. One run cannot tell them apart. An edit still costs six datagrams, and the lane still waits for its core twice as long as it runs.

## Readers beside the load

One machine of eight cores ran 16 consumers, and then the other reads.

| | limit | result |
| --- | --- | --- |
| the feed | It keeps up, within 2 s. | **84,000 of 150,000 edits a second,** so it fell behind. We do not know whether the consumers' machine or the servers limited it. |
| edits' p99 beside the feed | a fifth over the calm's 85 ms | **111 and 129 ms** |
| a past state, p50; p99 | 100 ms | **173; 638 ms** |
| a page of the list | 200 ms | 30; **449 ms** |
| a search | 1.5 s | 0.9; **2.1 s** |

## The second run

**The question, written before the run.** Do the stand-ins of a lost zone come within 90 s, now that they [no longer queue for a slow server](twenty-four-large-servers.md#the-second-run), and do boards that need a limping server still wait for a minute? Does `status` answer meanwhile, and do consumers on four machines keep up with the feed?
99 servers had neither the queue nor those waits, so only the full size can tell.

**Every edit was applied this time, and every fault but one cost less. The stand-ins met their limit, but single boards still waited half a minute, and the feed fell further behind.**
This is one run of `e0e791ac`, with the same machines and load. The hypervisor withheld 10% of the median machine's time and 56% of the worst one's, which is more than in the first run. No answer was wrong, all 20,000 boards matched at the end, and the recorder's 18,692 confirmed edits broke no promise of safety.

| phase | limit | result | first run | p50; p99 of quiet boards, ms |
| --- | --- | --- | --- | ---: |
| calm | a p99 of 100 ms | met for quiet boards; busy ones had 118 ms, and moves 225 | the same | 12; 85 |
| one machine, with two servers, loses power | 1 s | **1.7 s**; the calm had 1.8 s | 1.7 s | 11; 90 |
| a zone is cut off: the first 12 s | 6 s | 5.0 s | 4.4 s | 16; 373 |
| its 15,500 stand-ins are placed | 90 s | under 80 s | 100 s | |
| the longest wait meanwhile | 6 s | **31 s** | 60 s | 15; 154 |
| the zone returns | | 8.3 s | 16 s | 18; 206 |
| all lose power: the backlog is gone after | 120 s | 105 s | 157 s | 25; 34,312 |
| edits that were never applied | | none | 80,490 | |

The 105 s count from the command to start, and end when the last edit that had waited over 2 s was confirmed. The report's own figure is 203 s, because it counts every wait over 1 s, which the calm has too. The three servers that we looked at began to serve after 7 to 23 s.
By the logs, 1,814 of 88,300 replicas were still catching up after 60 s, and 36 had no majority. That does not show whether 99% of the boards worked. Edits that were due in the next 20 s had a p99 of 3.3 s.
Nothing was changed for this fault, except that [a late member proposes fewer views](../decisions/a-needed-member-that-limps.md). One run on other machines cannot say whether that is the cause.

`tessera status` answered all four times, during the cut and after the loss of power. It listed up to 75 running servers as silent, since they had not answered its survey in time.

| readers | limit | result |
| --- | --- | --- |
| the feed, with 32 consumers on four machines | It keeps up, within 2 s. | **67,000 of 150,000 edits a second** |
| edits' p99 beside the feed | a fifth over the calm's 85 ms | 83 ms |
| a past state, p50; p99 | 100 ms | **187; 561 ms** |
| a page of the list | 200 ms | 28; **699 ms** |
| a search | 1.5 s | 1.4; **4.2 s** |

So the consumers' machine was not the feed's limit. Each consumer got a page every two seconds, with about 4,500 edits, where a page may hold 10,000. The 50 s include the time in which they read all 20,000 boards' states, which come first. We did not trace why a page takes so long, and the [changes that helped in the simulator](readers-under-load.md) showed no gain here.
