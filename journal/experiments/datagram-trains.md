# Passing several datagrams through the kernel as one

**Decision:** On Linux with Java 22 or later, consecutive full datagrams for one peer share a system call at each end, through segmentation and receive offload. The cipher stays the JDK's, and segments are still filled with zeros.
**Commit:** `2cdc8c05d`. **Status:** trains were removed again. By the figures below they save under 3% of a server at the reference load, and the one comparison on real servers showed no gain. They cost 220 lines and an item on the wire, and a packet filter saw packets above the MTU. The rest still holds.

## Trains

At saturation, sending and receiving took 12 µs an edit, nearly all in the kernel. A C program sent full datagrams over loopback and read them. These are µs for each, in one run on a busy machine.

| datagrams at a time | 1 | 2 | 4 | 8 | 16 |
| --- | ---: | ---: | ---: | ---: | ---: |
| one call each | 3.8 | 3.7 | 3.9 | 4.0 | 4.2 |
| a connected socket | 3.4 | 3.4 | 3.3 | 3.4 | 3.4 |
| `UDP_SEGMENT` | 3.7 | 2.7 | 1.7 | 1.4 | 1.1 |
| **and `UDP_GRO`** | 3.7 | 2.6 | 1.0 | 0.5 | 0.3 |

A train's datagrams must have one size, so a link pads a full one to 1,400 bytes when more follow. That adds 1.2% to the bytes of the peak.
A packet filter on loopback sees a train as one large packet, and may drop it for its length. So a link that has lost a datagram lately pads nothing, and its datagrams travel singly.

The first version counted the padding in the congestion window, after the link had decided whether to ask for a prompt ack. `RetransmissionTest.repairEndsSoonAfterARejoin` then saw a late ack, and the window now leaves the padding out.

Trains form only where a turn has over 1,400 bytes for one peer: for a heavy board, a state transfer, or long turns. With 20 saturated lanes on ten cores, trains took 2.9 µs an edit and single datagrams still 15.3.
With one busy group, sending took 6% of the servers' time in an earlier profile, and 2% with trains. Their gain was not timed by itself.

Real servers with one busy group also ran at an MTU of 1,300, where the kernel refuses trains, and behind a filter that dropped packets over 1,500 bytes. Neither changed a view.
The filter dropped 54 trains, and that run carried half as much as one beside it, on a machine that was far overloaded.

## Another cipher

The JDK's AES-GCM allocates a tenth of an edit's garbage. Sealing and opening one datagram took:

| | 200 bytes | 1,366 bytes | garbage |
| --- | ---: | ---: | ---: |
| **the JDK** | 2.8 µs | 3.8 µs | 2,184 B |
| Amazon Corretto Crypto Provider 2.5.0 | 2.3 µs | 2.5 µs | 336 B |

That is under 1% of a server's time. The provider also takes 260 ms of each start, and is a native library of 3 MB for each kind of processor. We did not take it.

## Segments without zeros

Filling segments with zeros makes the disk take every byte twice, about 540 MB/s at the peak. `ba825dd2c` reserved a busy log's segments with `fallocate` instead.
Nine writers in a C program followed the log's pattern. Each cell is the p50 and p99 of the time until a byte is synced, in ms, for each run.

| each writer | zeros | `fallocate` |
| --- | --- | --- |
| 30 MB/s, on a disk that others kept busy | 18, 486 · 10, 158 | 17, 63 · 14, 79 |
| 30 MB/s, on a quiet machine | 1.0, 2.0 · 1.0, 2.1 | 1.2, 2.7 |
| 6 MB/s, on a quiet machine | 0.7, 1.4 · 0.7, 1.4 | 1.1, 2.0 |
| 30 MB/s, there, with a starved host | 1.5, 3.1 | 2.1, 4.4 · 1.9, 4.6 |

**We took the first row for the disk's limit, and were wrong.** A quiet disk takes the zeros with ease, and converting extents costs each sync more. The change went out again. It would pay on a disk that cannot take twice the log's rate.

The third row is also the floor for an edit's wait for a sync at 30,000 edits a second. Those writers already take all the 16,000 syncs a second that this disk gives, so we did not build overlapping writes.
