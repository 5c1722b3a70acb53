# Reads through members that reach only their sequencer

**Decision:** A member that reaches its sequencer but no majority delegates its read rounds to the sequencer, and no longer refuses reads. **Commit:** group: delegate a read to the sequencer when a member reaches no majority. **Status:** still holds.

## The problem

In seed 5016739, at `0106aaa`, a board of five had lost C, and the links between B and E and between A and D were broken. The board worked in
the view E, D, A, with E as its sequencer. B reached A and D, and so a majority, but it could not join a view whose sequencer it did not reach.
It forwarded its clients' requests to A and D. They took edits, which need only the sequencer. They refused every default read, because
[a member that reached no majority refused reads](../decisions/standstills.md), on the assumption that the router could ask a better member. B could not, so its
clients had edits confirmed and reads refused for as long as the fault lasted. No answer was wrong.

## Options

- **Forward the read a second time, from the member to its sequencer.** That needs a rule against loops, carries the whole state over two links, and
  helps neither the other users of read barriers nor the group library. Not built.
- **Multicast an empty message, and read once it is delivered.** That costs a sync on a majority, and fails when disks are full, where reads must go on. Not built.
- **Send every read round to the sequencer, as Raft does.** That adds a round trip to every read at a follower, and load to the busiest member. Not built.
- **Delegate only while the member reaches no majority.** Chosen. It costs two small messages and one more round trip, and only during such a fault.
  The member's own round stays open, so whichever ends first releases the read. The special case that refused reads is gone.

## What checks it

`ProgressTest` has the seed's situation, which failed before the change. A second scenario requires that a sequencer which has just lost its majority grants nothing.
With the change, the seed's trace is the same up to the first read that had been refused, and that read is served. Seeds 6000001 to 6004000 passed.
The planted bug `grant-without-round` is first caught by seed 609, as a stale read.
