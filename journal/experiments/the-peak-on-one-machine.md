# Why 150,000 edits a second collapsed on one machine

**Decision:** A busy log reserves its segments instead of filling them with zeros, and the generator resends as the client does. **Status:** the collapse is gone, but the target is missed: servers and generator together fill the machine at about 140,000 edits a second.

## The problem

At 150,000 edits a second, nine servers [applied 112,000 to 117,000](../runs/where-the-time-goes.md#nine-servers-on-one-machine-after-the-front-log), with a p99 of 10 s. The gateway's two stages were over half of an edit's time, so we took the gateway for the bottleneck.
**It was not.** Once its thread [could use the lanes' cores](sharing-cores.md), those stages were under a tenth, and the servers collapsed as before.

All runs here are of `./tessera bench --workload ladder` on 32-core virtual machines (AMD EPYC), with steps of 6 to 10 s. A script read each thread's `schedstat` and the disk's counters at every step. Each cell is one run.

## The cause was the disk

An edit wrote 6.2 KB: its entries on 4.4 replicas, once to the front log and once to a segment, the zeros with which that segment had been filled, and checkpoints and history.
The zeros were synced in steps of 256 KiB, each a commit of the file system's journal, by 18 logs at once. Soon after the load rose, a write took 5 ms instead of 0.4, and the logs had to wait for their next segments.

The rest followed from that. Sequencers could not order, and 20,000 to 40,000 edits were open. Each board took a full step when its log had room again (8.7 µs an edit, against 0.2), and moves grew old enough for reminders (4 µs).
Edits then waited out their time in the admission queue, and 30,000 a second were refused and sent again. No server was slow, no view changed, and no datagram was dropped.

| at 150,000 offered | applied in two steps, in thousands a second | the stage `ordering`, ms | withheld by the host, core-seconds |
| --- | --- | --- | ---: |
| as it was | 111, 97 · 126, 124 | 61 · 65 | 66 · 6 |
| no server sheds work, and no token is balanced | 117, 114 | 68, 11 | 2 |
| a turn admits 32 edits instead of 128 | 87, 111 | 65, 2 | 59 |
| both, and events wait 16 ms | 123, 92 | 40, 196 | 1 |
| a window of 600 open edits instead of 8,192 | 108, 106 | 3, 5 | 4 |
| *on a second machine, with the generator mended:* | | | |
| as it was | 90, 115 | 85, 11 | 95 |
| **segments are reserved with `fallocate`** | **129, 126** | 11, 8 | 75 |
| that, with a seventh core for the generator | 123, 142 | 6, 7 | 1 |
| that, with turns of 2.5 ms under strain | 128, 139 | 9, 9 | 44 |
| that, with the lanes at nice -5 | 122, 131 | 7, 6 | 71 |
| both, with a window of 2,000 | 138, 142 | 7, 7 | 111 |

Only the reserving is a clear gain. A smaller window kept the servers' queues short while the disk was late, but left the lanes idle and caused more refusals. Lanes with priority starved the gateways, whose sockets then waited 50 to 115 ms.

## The generator made it look worse

- **A lean planner backed off once for each refused edit of a pipeline,** one after the other. The Java client gives those attempts up, and backs off once. So the busiest boards never caught up, and their p99 grew by almost a second each second, even after the load had fallen. It now does as the client does.
- **Its five threads were full at 122,000 edits a second.** It now uses all six of its cores above 115,000, which carry about 142,000. They are then not pinned.

Neither is a gain of the servers.

## The old servers with the same generator

On a third machine, the servers of `946b5ec5` and of `82ae4689` had the mended generator with six threads, and 20 s of warm-up. Each row is one run.

| p50; p99 in ms | 110,000/s | 130,000/s | applied of 150,000, in two steps | `ordering` in the second, ms | withheld |
| --- | --- | --- | --- | ---: | ---: |
| old | 22; 248 | 114; 1,327 | 138, 124 | 67 | 9 |
| new | 33; 586 | 246; 2,146 | 145, 139 | 7 | 15 |
| new, with a gap under strain | 58; 1,008 | 721; 4,227 | 122, 131 | 6 | 92 |
| that, with the gateways on the shared cores only | 17; 754 | 59; 819 | 140, 130 | 6 | 1 |

- **Much of the collapse was the generator's.** The old servers still ran out of segments, but fell only to 124,000.
- **Below the top rate the new servers were no better, and their tail was worse.** Their logs' threads took 1.6 to 2.7 cores instead of 0.6, and the archive 1.7 to 2.2 instead of 0.7. The lanes used to write the front log themselves.
- **These tails are not explained.** At 100,000 a second the p99 was 150 to 1,500 ms while four to seven cores were idle. In the last row the servers' own stages add up to 13 ms at 110,000. So we suspect the unpinned generator, or the measuring script, but did not record the generator's lateness.

[A gap of up to 3 ms on a strained lane's links](patches/gap-under-strain.diff) was also switched on and off in windows of 4 s. It saved a sixth of the datagrams, but at most 1% of the lanes' time for an edit, and was left out.

## The roofline

These are µs of CPU for an edit, in the steps that applied 137,000 to 142,000 a second.

| lanes | gateways | archive | logs | compiler | collector | generator | all |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 97 to 105 | 28 to 34 | 7 to 15 | 7 to 11 | 5 to 8 | 4 | 39 to 47 | about 205 |

So 32 full cores would carry 156,000, and about two stay idle. A p99 of 75 ms needs room to work off each pause of a collector. At 85% that allows 180 µs, an eighth less than today; the generator could also move to another machine.

The gateway has little left to give. The kernel's TCP takes 18 of its 33 µs, as it takes 20 of the generator's, and no Java method has over 2%. Events that wait 16 ms saved 7% of the TCP segments and no time that we could see.
One edit in eight missed the quick path for whole frames, because Netty shrinks a connection's read buffer to the size of its pings. The buffer now stays at 2 KiB or more. That should save about 1 µs, and was not timed.

## Forwarded edits in the admission queue

An edit that a peer has forwarded is admitted only by that peer. [A patch](patches/queue-forwarded-edits.diff) also has it wait for its turn where it is served, without a place in the window there.
We ran `./tessera simulate starved --servers 12 --pipelined --busiest-rate 1500 --cost 1.7 --scene surge --fault-seconds 15 --seconds 15`, with every session tied to one server, so that thousands of requests a second were forwarded.

| seeds 1, 2 and 3 | confirmed a second in the surge | edits waiting 5 s after it |
| --- | --- | --- |
| as it is | 7,800 · 8,300 · 8,700 | 499 · 5,399 · 105 |
| with the patch | 7,600 · 8,300 · 8,800 | 5,437 · 139 · 108 |

It gained nothing, and was left out. It would make users take turns at a board's own server too, which these runs did not test.
