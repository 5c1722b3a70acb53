# Batching the acknowledgements of many groups in one message

The gap between checkpoints is now [part of a rule by cost](quick-restarts.md#checkpoints).

**Decision:** Acknowledgements, and notices that a majority has logged an edit, travel in one shared message for many
groups instead of on each group's stream. It saved less CPU than we had hoped. **Commit:** `23c3a2d`. **Status:** still
holds.

**The problem.** An edit takes three messages between the sequencer and each follower: its position in the order, the
acknowledgement, and the notice that it is *safe* (logged by a majority). The last two are only 17 bytes. Yet each
needed a frame on its group's stream, a pass through the link's scheduler, and a step of the replica at both ends. Links
and their polling took 18% of the protocol thread's time.

**Options.**

- *Acknowledge the link, not the groups:* "all that you have sent me up to here is synced". That is the fewest bytes. But a
  follower may have wedged, dropped or skipped any one of those orders, so it needs exceptions, and a new proof. Not built.
- *Send "safe" with the next order.* It saves the message only on boards busy enough to have a next order soon, and delays
  their watchers. Not built.
- **The same figures, many to a message** (`ProgressBatcher`). Chosen: each only grows within its view, so they need no order, and
  the protocol is as it was. Every such message has a stream of its own, so a lost datagram still delays only the groups in it.

A replica now takes a step for an acknowledgement or a sync only if that makes more safe, or shows a gap.

**It bought less than we hoped.** With it went two copies of every message, a parser that knows a field's name by one
comparison, and a pause of four seconds between a busy board's checkpoints. Together they took the thread from 93 µs an edit to 86;
they were not timed apart. The links' share fell from 12.6% to 11.1%, and the group layer's did not fall at all: the first touch of a replica
that has left the cache costs the same, whoever makes it.

**What changed with it.** An acknowledgement carries the digest taken at the last delivery, and not a fresh one. And a member that has
wedged must now be *closed*: before, it stopped acknowledging because nobody could reach its view any more, but a feed holds on to it.
