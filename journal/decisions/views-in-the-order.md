# The group layer's design: views are log entries, and one status message drives membership

**Decision:** View changes and passes of the ordering token are entries in the same log as messages. Each replica
publishes one status (called its *standing* here), which replaces most membership messages and their retry timers.
**Commit:** `a06d0fb`. **Status:** still holds. [flush-bytes](../experiments/flush-bytes.md) and [progress-feeds](progress-feeds.md)
later moved membership messages and acknowledgements from each group's stream into shared batches.

## The problem

The design's view change has six steps, and it needs half a dozen further exchanges: telling a restarted server which
groups it belongs to, asking a majority whether it has lost the sequencer, asking to join, rejecting a stale proposal,
announcing where the old view ends (the *cut*), and bootstrapping a group (*founding*). Written naively, each is a
message with its own retry timer, in each of 10,000 groups on a server. We made the choices here on paper, before there
was anything to measure. The simulator and the Spin model then tested them.

## What we chose

**Links are reliable and in order, per group, between two incarnations.** A view names incarnations,
so within a view no message is ever lost, and the group layer has no retransmission timers. The link
pulls a message only when it has room, so reliability costs a window of memory per peer, not a queue.

**A view's start and a token's pass are entries, with positions.** "The last view that it logged
and how far it got" is then just a log's last `Viewstamp`. Promise 3 needs no code of its own: members
that deliver one order deliver the same messages between any two views. A flush, a joiner's transfer
and a repair within a view are one mechanism, `StateTransferReceiver`, and differ only in whose order they ask for.

**Each replica publishes a `MemberStatus`, and only its latest is ever sent.** It is state, not an
event, so it needs no retry and cannot be missed. It replaces all of the exchanges above. What is
left of the view change is four messages: propose, report, recheck, still wedged.

**The coordinator flushes first, and becomes the sequencer.** Members then have one place to fetch
from, which is sure to hold the cut. It costs a round trip when the coordinator was behind, so the
best placed candidate goes first.

## What we turned down

- *Lists of suspects in heartbeats*, from which each member would work out whether a majority misses
  the sequencer with no per-group traffic. With seven members, one that hears the sequencer may be
  the only one to know that it has no majority, and be unable to reach a majority itself; nobody
  then acts. Standings carry that knowledge one hop further.
- *Acknowledgements from all to all.* They cost n² messages. Acknowledging to the sequencer and to
  the message's sender gives the waiting client the same three hops.
- *A table of duplicates at the sequencer*, which would have to travel with the token and with
  snapshots. Instead each offer names the turn with the token that may order it (see `MulticastSender`).
- *Damping the admission of a member that flaps.* A restarted member is unproven until it is in a
  view, so keeping it out leaves a group of three one failure from waiting on an operator. Only the
  token is withheld.

## Where it departs from the starting design

- The cut is the furthest of **all** rechecked reports, those that are not intact included. They
  count for nothing towards the quorum, but a damaged log is still a true log of some earlier time.
  Ignoring one could only drop entries, and would make a damaged coordinator a special case.
- Only the sequencer keeps entries in memory until they are stable. The others let go on delivery
  and read from their logs, which spares a further round of notices after each last message.
- **The cluster is founded by a view change**, under a fourth rule: the whole roster answers, and
  none of it has ever logged a message. A separate "are you all blank?" handshake races with an
  earlier attempt's first edit, and would need a promise and a recheck of its own.
- **A board's founding is tried again as a new group**, not under a higher view number. A higher
  number would make members take back entries that they had delivered, which nothing else does.
- Messages and records are encoded by hand with variable-length numbers, not by SBE. An
  acknowledgement is five numbers, mostly small, and datagrams per edit decide the speed. Records
  with a `read` and a `write` also spare a second, generated set of types. Readers ignore trailing
  bytes, which is how fields are added.
