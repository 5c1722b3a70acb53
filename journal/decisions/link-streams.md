# Ten thousand ordered streams on one link, with no state for idle ones

**Decision:** Frames are numbered across the whole session, and each points to the previous frame of its own stream.
Both ends therefore keep state only for frames in flight, and a lost datagram delays only the streams that were in it.
**Commit:** `ef28af0`. **Status:** still holds. [sick-groups](sick-groups.md) added a memory limit for all of a server's
links together.

**The problem.** The link between two servers carries an ordered stream for each group that they share. Nearly all of
these streams are idle. An idle board must cost nothing, and a lost datagram must delay only the groups whose messages
were in it. One byte stream per link, as in TCP, would delay every group. A sequence number per stream would cost memory
for idle boards, or need a protocol for closing streams.

**The choice.** Frames are numbered across the whole session, and each points back to the previous
frame of its stream, if that is still in the sender's window. The receiver delivers a frame once the
one that it points to has been delivered. Both ends hold state only for frames under way.

The trap is when to forget. It seems enough to point at the previous *unacknowledged* frame. But an
acknowledged frame may itself be waiting for an earlier one, and its successor would overtake both.
The sender forgets a frame only when every frame before it has been acknowledged too. With the
tempting rule planted, 55 of the property test's first 100 seeds fail.

**Sharing.** Deficit round robin, with one datagram as the quantum. An urgent wake buys one quantum
ahead of the round and no more, because a group's view traffic and its state transfer may share a
channel. Messages are cut to fit, so a large one holds nobody up.

**Bounds.** A sender has at most 8,192 frames or 2 MiB past its oldest unacknowledged frame, and
about 8 MiB of half-sent messages; beyond that it finishes the oldest before it begins another. The
receiver's memory follows from those, with no window to advertise. At that last limit even an urgent
stream waits for one message to finish, so senders of bulk data should pace themselves.

**Cost.** Two `DatagramLinks` joined by queues in one thread, 200-byte messages over 1,000 streams,
both ends together, encryption included and system calls not. One run on a busy machine, so rough:

| messages a datagram | JDK 17 | JDK 25 |
| --- | --- | --- |
| 1 | 1.6 µs | 2.4 µs |
| 5 | 3.9 µs | 2.8 µs |
