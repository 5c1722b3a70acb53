# Running several lanes in one process

A server on loopback [now takes two lanes](../runs/full-machine.md).

**Decision:** A server runs two lanes for every three cores, beside separate gateway threads. The lanes share one UDP port, one gateway and one data folder.
**Commits:** server: run several lanes in one process; server: choose lanes from cores, heap and disk.

## The problem

One thread ran all of a server's protocols, so four cores carried only a quarter more than two. A prototype with one complete node on each core scaled almost linearly,
but each of its nodes had its own ports, and its clients connected straight to the node with their board. Real clients have one address and cannot choose.

An edit took 137 µs on the protocol threads of its three servers, and about 80 µs in their gateways, log writers and collectors.
Three servers with eight cores each can therefore carry at most 24 / 217 µs = 110,000 edits/s, and the protocol needs 63% of the cores.

## A merged loop, or gateway threads

In the *merged loop*, a lane also serves a share of the clients' sockets. It is in the commit "server: try lanes that serve clients' sockets too", and is removed by the next.
Each row below is one run on a 32-core virtual machine, with three servers and 6,000 boards. The modes alternated every four seconds, and each figure is the median of two to four seconds.

| 8 cores each | thousands of edits/s: paced as before; at 0.3 ms; pinned and polling | p50 at 40,000/s, ms | CPU for an edit, µs |
| --- | --- | --- | ---: |
| 8 lanes, merged | 71; 84; 88 | 7.7; 5.2; 4.7 | 272 |
| 8 lanes and 4 gateway threads | 70; 84; not run | 8.1; 5.4 | 261 |
| **5 lanes and 3 gateway threads** | 84; 100; **104** | 5.6; 3.5; **2.6** | 217 |

The latencies are rough, because the rate in some of their seconds was far from 40,000/s. With two cores each, on a busy machine, two merged lanes carried 23,000 to 24,000/s,
two lanes and a gateway thread 23,000 to 25,000, and one lane beside a gateway thread 23,000 to 27,000.

We had expected a lane on every core to win, as in the prototype. But a request usually arrives at another thread than its board's, so merging saves no hand-off.
Every further lane makes all batches smaller: eight lanes took a third more syncs than five. Separate gateway threads also keep answering at deadlines while a lane is stuck.
The same comparison on nine servers was spoilt by a starved host.

## One port

A datagram names its recipient's lane in five spare bits of its kind, and a sealed one names its sender's lane in spare bits of its number, so it grows by nothing.
The first attempt put the sender's lane in the version byte, and left both unprotected. Existing tests refused that: a garbled datagram was accepted, and another version was no longer recognized.

Each lane has its own socket with `SO_REUSEPORT`, and a BPF program of three instructions picks it. The JDK cannot set that option, and does not reveal a socket's descriptor.
But the program belongs to the port, so a temporary Netty socket attaches it. Without it, as on macOS, lanes hand datagrams over in memory. What the steering gains was not measured.
`SO_REUSEPORT` would let a second server bind the same port, so a server first binds it exclusively, once.

## What lanes cost

Six idle servers with 200 boards, on a busy machine:

| each server | 1 lane | 4 lanes |
| --- | ---: | ---: |
| datagrams a second, those between siblings included | 33 | 154 |
| share of a core, % | 3.7 | 5.6 |
| resident MiB | 227 | 255 |
| threads | 46 | 68 |
| disk, MiB | 66 | 66 |

The disk stays level because segments shrink with the number of lanes, down to 4 MiB. Three lanes could not even start on a disk of 96 MB, so the default follows the free disk too.
Heartbeats could be bundled for each pair of hosts. That was not built: the lanes' ticks would have to be in step, and it would not save their wake-ups.
A server on a loopback address takes at most four lanes, since it must be sharing its machine.

## More lanes than cores

Three cold servers were confined to one core, and got 6,000 edits/s. Of 12,000 requests with a timeout of 100 ms, so many were answered over 250 ms late, in three runs:

| | late answers |
| --- | --- |
| 1 lane | 38; 78; 1,049 |
| 4 lanes | 3,004; 6,540; 4,566 |
| 4 lanes and 8 gateway threads | 823; 2,051; 3,574 |
| **4 lanes that take turns** | 768; 981; 2,541 |

The kernel shares a core by threads, so four lanes took 36% of it where one took 19%, at the expense of the gateway and the compiler. `TurnLimiter` lets only as many lanes run as there are cores, which restores that share.
On warm servers, in two runs, it cut the late answers from 381 and 207 to 0 and 29. It also halved the edits that were confirmed meanwhile, from about 40,000 to 17,000 and 20,000.
It stays because an answer within its timeout is a promise, and a rate on too few cores is not.

## The result

With the default lanes, `./tessera bench --workload cores` ran twice at each size on 32 cores, with 20 s of warm-up and rungs of 4 s.

| cores each | lanes | highest rung with a p50 under 100 ms, edits/s | what gave out above it |
| --- | --- | --- | --- |
| 2 | 1 | 45,000; 40,000 | The servers did. |
| 8 | 5 | 80,000; 80,000 | The generator fell seconds behind, while the lanes were 46 to 90% busy over the run. |

So eight cores were shown to carry about twice as much as two, and not the three times that we aimed for. One run with six lanes ended at 60,000/s, also with a late generator.
The generator had seven pinned threads, and one core for its collector and compiler. We suspect that core.

Sixty servers with default flags, and so four lanes each, were ready in 14 s on that machine, and then made and edited 600 boards. Idle, each took 7% of a core, 259 MiB of memory and 64 MiB of disk.

## Measured again

With the generator back on ZGC, among other changes, `2ffeb981` ran three times at each size, in turn. 

| | 2 cores each | 8 cores each | ratio of the medians |
| --- | --- | --- | --- |
| highest rate of which 98% was applied, thousands a second | 40; 40; 45 | 100; 100; 100 | 2.5 |
| highest rate with a p50 under 100 ms, thousands a second | 40; 40; 45 | 120; 120; 120 | 3.0 |
| most applied, thousands a second | 43; 45; 45 | 123; 139; 138 | 3.1 |
| 40,000/s: p99, ms | 410; 141; 72 | 10; 14; 13 | |
| 100,000/s: p99, ms | | 31; 221; 152 | |

Eight cores carried 2.5 to 3.1 times as much as two, depending on the measure. The host withheld 0.3, 0.2 and 0.2 s of processor time from the runs with two cores, and 2.0, 20 and 14 s from those with eight.

The estimate of at most 110,000 edits/s was too low, because an edit's CPU falls as the load rises: it was 222 µs at 100,000/s, and 165 to 184 µs in overload.
The lanes were loaded unevenly, from 53 to 91% busy over a run. The generator's p99 lateness was under 2 ms up to 100,000/s, but 64 to 639 ms from 140,000/s.
