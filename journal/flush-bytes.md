# What a failover sends for each board

**The problem.** The `flush` workload asks for under one extra datagram for each board that a paused server
sequenced. It measured 12.

Most of the bytes were standings. Every member tells every other about five in the two view changes, and each
spelled out the roster and, mostly, the view with its incarnations. Now a standing is an `Update` of a few
bytes, unless its recipient may lack the rest. A coordinator spells out its view once to each member, and any
member does so to one that turns out to have lost its coordinator.

Nine simulated servers and 10,000 idle boards, 1,111 of them the paused server's. Extra, for each of those:

| | bytes | datagrams to leave | to return |
| --- | --- | --- | --- |
| whole standings | 10,600 | 5.0 | 10.1 |
| updates | 4,200 | 2.9 | 8.5 |
| updates, and returning in bursts of 256 in place of 32 | 4,100 | 2.9 | 5.8 |

Syncs were 1.0 a board, and 0.7 with the larger bursts. Passing the tokens home later adds 2.6 datagrams and
0.25 syncs. With a tenth of the boards, leaving took 882 datagrams in place of 3,253, and returning 1,455 in
place of 9,391.

**The target is missed,** and by this protocol it can't be met: 4,200 bytes are three full datagrams.
It would take messages that speak for many boards at once. We kept the small bursts, since a burst's boards are
all wedged until its work is done.

**A wrong guess.** We expected datagrams to fall with bytes. But a server sends as soon as it has anything, and
a return is a trickle of catch-ups and bursts, so most datagrams are far from full. On real processes (5,000
boards, a busy machine, one run each) we saw no gain at all: 15.9 datagrams and 1.26 syncs a board with updates,
and 12.0 and 0.70 without. The victims had 420 and 728 boards, and a smaller number bears the same cost per peer.
