# Reused buffers in the links and the log

**Decision:** Frames that await an ack are rows of numbers beside a byte ring, datagrams are received, sealed and sent in reused
buffers, and the log alternates between two buffers. Messages are still split to fill datagrams, and the JDK still encrypts them.
**Commit:** `43cd30c9`. **Status:** still holds. It removed about 4 KB of garbage per edit, but little time, and missed both of its aims.

## The problem

At 75,000 edits/s on nine servers, an edit allocated 20 KB on the protocol threads, about half of it in the links, the socket, the
messages and the log. Those layers took 21 µs of the protocol threads' 102. An entry's bytes were copied into a fresh array at each layer, and each frame
had four objects. The aims were under 3 KB and half the time.

## The choice

- A source writes its message into an encoder that all links share. `SendWindow` copies it into the session's `ByteRing`, from which it is sent and resent.
  The ring and the rows shrink after a burst, so the bounds on unacknowledged bytes still bound the memory: a ring has at most 64 KiB or eight times its content.
- `Network.sendCopy` and `Disk.writeFrom` borrow a buffer. The simulator copies it, and checks that the log leaves its buffer alone until the sync.
- A split message is reassembled in a spare buffer. A datagram's source address is formatted only outside a session.

No byte on the wire or on disk changed, and the simulator shows it: 200 random seeds have the same digest before and after, and the
`starved` scenes `calm` and `kill` print the same tables.

## The numbers

Nine servers on 32 cores took 75,000 edits/s with a profiler attached, in two alternating runs of each commit. The host was short of
processors in the first three runs: the virtual processors waited for 79, 22, 29 and 2 s in all. That favours the new commit, so the latencies prove nothing.

| per edit | before (`9a6b0c1e`) | after |
| --- | ---: | ---: |
| bytes allocated on the protocol threads | about 20,500 (an earlier profile) | 16,100 |
| of these in the links, socket, messages and log | about 10,000 (the same) | about 6,000 |
| protocol threads by the profiler's samples, µs | 99.5 | 94.2 |
| protocol threads by the kernel's account, µs | 98, 103 | 102, 99 |
| own time of `link`, `log` and `io` there, µs | 10.3, 4.3, 5.7 | 9.9, 4.0, 6.9 |
| the collector's threads, µs | 12.2 | 8.9 |
| sender and log threads, µs | 14.4 | 16.1 |
| all threads, µs | 240, 240 | 236, 230 |
| datagrams; syncs | 0.94, 1.04; 0.020, 0.027 | 1.02, 1.13; 0.029, 0.040 |
| collections a second on each server | 1.6, 1.7 | 1.3, 1.3 |
| p99 of quiet boards, ms | 605, 319 | 569, 118 |

**The wrong guess** was that the copies and objects were the time of these layers. They were about 2 µs of it, and the ring and the pool cost
most of that again. The rest of the gain is in other packages and in the collector, which fits a cache that is flushed less often. A server with time to spare
takes shorter turns, and so spends some of it on more datagrams and syncs.

What remains is mostly paid per datagram: 3.0 µs to receive, 3.7 to encrypt and decrypt, 2.1 to hand over, and 10 on the sender thread. The mean datagram has
over 1,000 of its 1,452 bytes, so only larger datagrams or fewer bytes can lower that much. Of the garbage, 2.2 KB is the JDK's cipher, and 2 KB is decoded messages and their payloads.

## The options that lost

**Amazon Corretto Crypto Provider 2.5.0** encrypts in native code. For sealing and opening one datagram in a tight loop it allocates 360 bytes
against the JDK's 2,081, at about the same speed. In a server, where the code is cold, it took twice as long: 2.1 times the time of receiving from the socket,
against 1.0 for the JDK (one profile each, five servers at 6,000 edits/s). It also needs a native library for each platform, and was not committed.

**Leaving the header out of the associated data** saves 160 of those 2,081 bytes, which does not justify a subtler argument for security.

**Not splitting a message that the next datagram could take whole** was not built. It would waste half a message, about 7%, of each full datagram. At 20 µs a
datagram, that is more than the 0.4 µs per edit that splitting and reassembling now cost.

## Planted bugs

| Bug | Seeds failing | Caught by |
| --- | ---: | --- |
| `reuse-batch-before-sync` | 5 of 9 | a buffer does not change while it is being written |
| `share-reassembly-buffer` | 3 of 550 | a feed has no gap |

A third lets the late ack of a released frame mark the newer frame in its row, which stalls the link if that frame is lost.
**The random simulator missed it in 1,500 seeds**, so it is not among the patches. `SendWindowTest` catches it, and so do 3 of the 100 seeds of `LinkPropertiesTest`.
