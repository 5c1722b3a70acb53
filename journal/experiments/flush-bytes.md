# Reducing the network traffic of a failover

Idle boards now [put off their view changes](short-failovers.md#dozing), which this entry had decided against.

**Decision:** Members send changes to their status instead of the whole status, and a server batches the membership
messages of all its boards into one stream for each peer (called *bulletins* here). The target of under one datagram a
board is still missed. **Commit:** `6696327`, then `be9f2b5`. **Status:** still holds.

**The problem.** When a server is paused, every board whose sequencer it was must change views. The `flush` workload
allows less than one extra datagram for each such board, and we measured 12.

Most of the bytes were *standings*, the status that each member publishes to its group.
Every member tells every other about five in the two view changes, and each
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

**That missed the target,** and could not meet it: 4,200 bytes are three full datagrams.
It would take messages that speak for many boards at once. We kept the small bursts, since a burst's boards are
all wedged until its work is done.

**A wrong guess.** We expected datagrams to fall with bytes. But a server sends as soon as it has anything, and
a return is a trickle of catch-ups and bursts, so most datagrams are far from full. On real processes (5,000
boards, a busy machine, one run each) we saw no gain at all: 15.9 datagrams and 1.26 syncs a board with updates,
and 12.0 and 0.70 without. The victims had 420 and 728 boards, and a smaller number bears the same cost per peer.

## Bulletins

So a server now speaks for many boards at once. Standings and the messages of a view change leave their groups'
streams for one stream a neighbour (`MembershipBatcher`). A bulletin lists its groups by distance, and spells out each
message, roster and incarnation once (`InternTable`), so most messages take two bytes and no frame of their own. News
that nobody waits for lingers up to 40 ms while the server has a flood of it, and views are admitted 128 at a time.
Larger bursts do less harm now, because a board that gets an edit goes first ([demand.md](../decisions/demand.md)).

Extra for each board that the paused server sequenced, leaving and returning together:

| | bytes | datagrams | syncs |
| --- | --- | --- | --- |
| simulated as above, 10,000 boards: updates | 4,200 | 11.4 | 1.0 |
| bulletins, lingering once a link had had 64 columns | 1,350 | 6.1 | 0.5 |
| real processes, 20,000 boards, one run each: updates | 3,200 | 9.3 | 0.5 |
| bulletins, as above, and still in bursts of 32 | 1,400 | 4.7 | 0.8 |

**A second wrong guess.** We judged a flood link by link. But an agenda hands a link its first 64 columns one or two
a turn, and with 3,000 simulated boards those were most of the cost. Judging it by the agenda's length took leaving from 2,070 datagrams to 620 and returning from 3,090 to 1,690.
Catch-ups also begin 64 together now, which we did not measure alone.

Our one real run since then tells little: 5.98 datagrams and 0.50 syncs. A busy machine had scattered the tokens, so the
victim had 720 boards, and others were still going home.

**The target is still missed.** The bytes alone now fill about one datagram a board. The rest is by the peer: some
twenty steps, on each of 72 links, with their acks. What would meet it is to leave an idle board unflushed until it is
used. We did not build that: a member that has lost only its own link to the sequencer would show its watchers an old
board and not know it, and an idle board is promised a sequencer within a second, unasked.

**Not tried:** deflating a bulletin. Its output may differ between libraries, and a seed must replay anywhere.
