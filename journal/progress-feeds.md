# Acknowledgements for many groups in one message

**The problem.** An edit is three messages between a sequencer and each follower: its order, the acknowledgement, and the word
that it is safe. The last two are 17 bytes, and each had a frame on its group's stream, a turn in the link's scheduler, and a
step of the replica at both ends. Links and their polling were 18% of the protocol's thread.

**Options.**

- *Acknowledge the link, not the groups:* "all that you have sent me up to here is synced". That is the fewest bytes. But a
  follower may have wedged, dropped or skipped any one of those orders, so it needs exceptions, and a new proof. Not built.
- *Send "safe" with the next order.* It saves the message only on boards busy enough to have a next order soon, and delays
  their watchers. Not built.
- **The same figures, many to a message** (`ProgressFeed`). Chosen: each only grows within its view, so they need no order, and
  the protocol is as it was. Every such message has a stream of its own, so a lost datagram still delays only the groups in it.

A replica now takes a step for an acknowledgement or a sync only if that makes more safe, or shows a gap.

**It bought less than we hoped.** With it went two copies of every message, a parser that knows a field's name by one
comparison, and a pause of four seconds between a busy board's checkpoints. Together they took the thread from 93 µs an edit to 86;
they were not timed apart. The links' share fell from 12.6% to 11.1%, and the group layer's did not fall at all: the first touch of a replica
that has left the cache costs the same, whoever makes it.

**What changed with it.** An acknowledgement carries the digest taken at the last delivery, and not a fresh one. And a member that has
wedged must now be *closed*: before, it stopped acknowledging because nobody could reach its view any more, but a feed holds on to it.
