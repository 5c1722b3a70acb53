# Overlapping the cache misses of several groups

**Decision:** Messages, steps, syncs and reports are taken 16 at a time, and their objects are read first, in one tight loop for each hop. That takes a fifth off the group layer when its queues are long. The goal was a half.
**Commits:** `147704142` and its parent. **Status:** still holds.

## The problem

On five saturated servers, the groups, links and log took 67 of the protocol threads' 167 µs an edit. The top of the profile was the first read of one object after another, as [before](fewer-visits.md).
An edit makes about 14 visits to its replicas, and each touches nine or more objects that name each other.

## The roofline

A C program read random words of 512 MiB on a busy virtual machine, with so many independent reads at a time. The figures are ns for each read.

| reads at a time | 1 | 2 | 4 | 8 | 16 | 32 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| huge pages | 360 | 190 | 98 | 57 | 31 | 27 |
| small pages | 750 | 381 | 203 | 90 | 79 | 67 |

So 130 cold objects cost up to 47 µs in a chain, and 4 µs side by side. Two earlier trials had read ahead within one replica, where the chain remains, and gained nothing.

## The method

One thread ran nine `GroupNode`s with 20,000 groups of the peak's shape, on a simulated clock, network and disk, with a trivial application. It had the real servers' datagrams and bytes for each edit, and nearly their profile.
The same code took from 28 to 85 µs an edit as the host's load changed. So the variants ran in one JVM, on a thread each, and met at a barrier every ten turns. Each cell has the last two half seconds of one run.

| variant | µs an edit | the old code beside it | kept |
| --- | --- | --- | --- |
| a queue calls `prefetch(depth)` on each item, through an interface | 53.5 · 57.1 | 54.3 · 56.3 | no |
| that, with tight loops for arriving messages only | 50.8 · 48.6 | 52.8 · 53.9 | |
| **tight loops for messages, steps, syncs, reports and deferred batches** | 49.0 · 50.4 | 61.1 · 61.3 | yes |
| and safe entries are acknowledged once in 16 (`0abd47a03`) | 50.1 · 49.6 | 61.1 · 61.3 | no |
| the kept design, with turns of 2 ms in place of 1 | 24.7 · 41.3 | 28.9 · 51.0 | |
| and lazy followers are served once in 50 ms (`279e51a3f`) | 25.4 · 37.6 | 28.9 · 51.0 | no |

**Our first design was right about the misses and gained nothing.** A virtual call, a switch and the walk down to a depth take over 100 instructions an item, by our count. We infer that the processor's window then holds only one or two items.
With inlined loops, reading ahead for the arriving messages fell from 11.5 to 5.8 µs. The application gets the same chance through `ApplicationFactory.prefetch`.

## On real servers

Nine servers with two polling lanes each ran `capacity` on 32 cores, with and without the prefetching and the [trains](datagram-trains.md). The host starved three of the six runs.
The others took 425 and 329 µs an edit without them, and 329 with them, of which the lanes were busy for 179, 160 and 164. **That shows no gain.**
Those lanes were 70% busy, and each turn had about one datagram, so there was little to overlap.

## What is left

Of the 50 µs, reading ahead takes 14, the links 9, the cipher 4, and the protocol's own work the rest. These were estimated from that profile and not built, since each is under 3% of a server:

- **One cumulative acknowledgement for each peer and sync.** It saves the visits for the sync and the report, about 3.5 µs. The sequencer must still visit each group, and it changes what counts as acknowledged.
- **Orders in the neighbour's feed of reports.** It saves about 5 µs of frames and channels. But all groups would then have one share of a congested link between them.
- **Fewer records.** The layer allocates 5.3 KB an edit: 2.0 in the cipher, 1.6 for the followers' copies, and 1.7 in a dozen small records. Prefetching added 0.4.
