# A shorter path for a single edit

**Decision:** Remove the repeated work and the garbage that cost no clarity, and stop there. On nine servers an edit's garbage fell from 29.6 to 23.5 KB, and its CPU by about 6%. The goal of 10 KB was missed.
**Commits:** those in the table of changes. **Status:** partly superseded by [cheaper-delivery](cheaper-delivery.md), which goes further.

## The problem

Nine servers on 32 cores are bound by the processors. They took over 200 µs an edit, where [the limit program](../../bench/limit/README.md) takes 41, and 150,000 edits a second allow about 130.

We profiled real servers with async-profiler: five servers with 6,000 boards at 12,000 edits a second, on ten cores of a busy machine. Times there are about twice those of a quiet machine, so only bytes and shares count.
The profile is flat. The largest Java method, the look-up of a client, took 3.3% of the protocol threads. An edit is applied on about four replicas, so each object of a delivery is paid for four times.

## What each change gains

Bytes are for each edit over all servers, estimated from the allocation sites in profiles that were several changes apart. No single change is large enough to show in a timing of the cluster.

| change | commit | by itself |
| --- | --- | --- |
| A client is looked up by a `ClientName`, whose text is built only to be stored. | `b754e80c` | From 1,350 to 430 bytes. The time hardly fell, because it goes to cache misses. |
| The four parses on the server that takes an edit share one result (`ParseCache`). So do the two of a follower that is short of memory. | `73412a80` | About 1,000 bytes. |
| A plan keeps one sum of hashes, and a short list has no array. | `8cbc6b3b` | About 1,100 bytes. |
| A message is not cloned, ASCII is encoded in place, and a delivery searches the roster only when memory is short. | `9a47ff8e` | About 500 bytes. The search was 1.5% of the protocol threads in `peers-200`. |
| A hold's time is tested before its equipment, and a restore adds the equipment first. | `c13402c3` | About 700 bytes. |
| A board's watchers are copied only when they change. | `bb758c1d` | About 150 bytes. |
| An amended call is read into a reused buffer. | `9ddf9ab9` | About 700 bytes. |
| An edit is decoded into one object. | `ee8bfb36` | About 230 bytes. |
| A call that keeps its window and equipment touches no timeline. | `d7d54e9d` | That work was 5.5% of the protocol threads in `peers-1`. But those edits move their calls, and gain nothing. Edits of a note alone, as in `bench/peers`, do. |
| A client's outcomes are searched from the last. | `28ab73f0` | The searches were 2% in `peers-1`. |
| New messages travel in batches that fit a link's reused buffer. | `419b9fe2` | Growing that buffer took most of 870 bytes in `peers-1`. |
| The `json` app checks and quotes a string in plain loops. | `ba5c0e62` | See below. |

The cache keeps edits of up to 512 bytes, so a longer edit is still parsed each time. We considered passing a parsed edit through the interface of applications instead. That would have changed ten classes, and a JSON patch in flight can take a hundred times its text.

## All of them together

The start is `30ccbc5a`, and the candidate is that commit with only these changes. Each ran `./tessera bench --workload capacity --brief` three times, in turn, on a 32-core virtual machine. No answer was wrong.
The host withheld 44 s of processor time from the start's first run, so that pair says little.

| | before | after |
| --- | --- | --- |
| protocol threads, KB an edit | 30.5 · 29.6 · 29.4 | 23.8 · 23.5 · 23.2 |
| protocol threads, user µs an edit | 125 · 113 · 105 | 105 · 103 · 94 |
| servers, µs an edit | 250 · 214 · 201 | 215 · 201 · 188 |
| quiet boards, p50 in ms | 29.5 · 30.5 · 26.7 | 25.4 · 23.9 · 20.6 |
| quiet boards, p99 in ms | 263 · 130 · 143 | 238 · 189 · 161 |
| the collector's median pause, ms | 38.0 · 24.9 · 25.1 | 41.9 · 29.0 · 28.7 |

The CPU fell by 6% in each undisturbed pair, but the machine drifted by as much between them. **Two figures got worse.** A pause is 4 ms longer, probably because a quarter more edits fit between two of them.
The p99 at saturation rose in both undisturbed pairs. The load keeps 3,000 edits in flight, and we suppose that more of them now wait at the busiest server. We tested neither explanation.

In `peers-200` at 60,000 edits a second, the garbage fell from 15.3 to 10.7 KB. The CPU was 78 µs both times, in one run each, over an hour apart on a busy machine.

## The applications alone

The workloads `peers-200` and `peers-1`, and the comparison with other systems, all use the berth plan. We therefore timed the `json` app in a loop, with the server's compiler options:
one server's checks and three applications of a 150-byte edit, on 200 boards of 100 items. The hashes were the same before and after. The machine was busy.

| | bytes before | after | µs before | after |
| --- | ---: | ---: | --- | --- |
| `json`, replacing a string | 18,000 | 9,500 | 31.7 · 27.8 · 31.5 | 21.3 · 20.9 · 22.1 |
| berth plan, amending a note | 3,000 | 1,500 | 3.2 · 3.4 · 4.5 | 2.7 · 3.0 · 2.7 |

The cache alone took `json` to 12,300 bytes.

## What did not help

- **Fewer system calls in the gateway.** With the peak's load on each connection, `perf stat` counted 1.08 reads and 1.64 writes an edit. A connection sends 25 edits a second, so its requests and answers have nothing to share a call with.
  Holding events for rounds of 8 ms instead of 3 left 1.58 writes, and delayed the watchers' median by 2.4 ms. The gateway is unchanged.
- **Computing the room and the clock's floor once a turn.** Each takes 0.8% of the protocol threads. Both depend on the roster, and few edits of a turn share one. It was not built.
- **A faster fingerprint.** It takes 0.3% of the servers' time at the peak's mix, and its values are stored. It is unchanged.
- **The JVM's own inlining limits.** We guessed that escape analysis would then remove about 3 KB. The short-lived objects, such as `StateHash` and `ClientName`, all stayed.

## What is left

Five saturated servers allocated 21 KB an edit before the last five changes. The largest parts were these:

| | KB | what removing it would take |
| --- | ---: | --- |
| copies of the edit's bytes | 3.5 | Applications would have to take slices of shared buffers. |
| checkpoints and their checks | 2.8 | They would have to be rarer. |
| the berth plan's single edits | 2.6 | It would need a second implementation of amendments, on the packed bytes. |
| the JDK's AES-GCM | 1.9 | It allocates about 1 KB at each end of a datagram, so it would take another cipher library. |

Moves take about 2 KB, and the rest is dozens of small records. Reaching 10 KB would mean making most of them mutable and shared. The 6 KB above came with 6% of the CPU, so each such step would buy well under 1%.
