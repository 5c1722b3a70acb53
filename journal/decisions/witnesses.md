# Keeping a corrupted state from spreading to other replicas

**Decision:** A replica writes its state to disk or gives it to a peer only after a second member has confirmed
(*vouched for*) the same hash. A corrupted copy therefore can never get a second vote. **Commit:** `c67d1e1`.
**Status:** still holds.

## The problem

When replicas' state hashes differ, they vote (an *audit*), and the minority is rebuilt from the majority. That works
only if the voters (*witnesses*) computed their states independently. But a replica whose state had gone wrong could
give a lagging member its snapshot before anyone had compared hashes with it. The two then outvoted the correct copy,
which was rebuilt from the wrong one. Withholding snapshots during a dispute ([simulator.md](simulator.md)) left that
window open, and had a price: two members in dispute stalled for ever if the third needed a snapshot. Both cases are
scenarios in `DivergenceTest` that failed before the fix.

## Options

None but the last was built.

**Lineage.** A state remembers whose copy it is until it has been seen equal to another, and copies of
one origin count once. That stops the wrong verdict and gives no right one. One against one is a tie,
whichever of them the third was copied from. Replaying one's own log breaks the tie only if the
checkpoint is older than the fault, and nothing made it so.

**Ask a second member to vouch for each transfer.** Then two of three cannot recover while the third is
down, which is when a transfer matters most.

**Vouch for checkpoints.** What lineage needed to break its tie turns out to be enough by itself. If only
states that two members have had are logged or given, every replica is a right state plus its own work
on the log. There is no lineage to keep, nothing to do when a roster changes, and the vouching is done
before it is needed. It cannot starve: a log grows only while a majority works.

## What it took

- **A follower is vouched for at no cost**, by the digests that its sequencer sends anyway. A member
  whose checkpoint has been due for 50 ms calls an audit, at most once a second. It takes a draft at
  the call and logs it when a majority has upheld it, so no delivery waits.
- **A donor that is not vouched for** reads its checkpoint from disk, and the log follows.
- **The log frees segments oldest first,** so one group with no witness would pin them all. Asked a
  second time, it has its old checkpoint and the records after it copied forward.
- **A hash that is kept by sums misses a flipped bit,** so a snapshot carries the digest that was
  vouched for, and the receiver works it out anew from the content before it gives up its own state.

## Numbers

All from the simulator; the cost on real servers has not been measured. With the ordinary settings and
5,000 edits, one at a time through each of three members in turn, there were no calls when the edits came
back to back, and 5 when they came 100 ms apart.

Tampering used to be kept apart from crashes and lost disks, which could have spread it. It now mixes
with all the usual faults, in about one seed of eleven, and a plot (`StateCorruptionFault.contagion`) aims at the
window. `WrongStatesLose` fails a run in which a wrong state is logged or restored, or a right one
outvoted. Seeds 1 to 5,000 passed, with 427 replicas outvoted. Two planted bugs show its teeth:

| bug | first seed | seeds failing |
| --- | ---: | ---: |
| `give-unvouched-state` | 120 | 5 of 262 |
| `log-unvouched-state` | 590 | 5 of 1,118 |

The second failed only 3 of 5,000 seeds while the checker looked at restores alone, and not at writes.

## What is left

- A wrong copy may be shown to clients until it is next compared ([later narrowed](../bugs/corruption-that-is-not-compared.md)).
- Two members that differ stay out of service until a third is back or the wrong one is restarted.
  Each could settle it alone, by replaying its own log. That is not built.
- A replica hashes its own checkpoints anew only up to 1 MiB a second and 256 KiB each, as that costs a restore on
  the protocol's thread. Beyond that, a fault that the kept hash misses can reach its disk. Peers refuse that, and it
  is outvoted after a restart; but a member with no other donor waits.
- Two copies that go wrong in the same way vouch for each other.
- A roster of one confirms its own state, and may then log a wrong one and give it to newcomers. Only `accept-loss` with a sole survivor leaves a
  board so, until it has grown again. The random runs do not tamper with such a board. Seed 5028657, at `0106aaa`, did so by mistake between the
  command and its first view, because the fault judged the size of the old roster and the disks of the forced one. It now judges both by the forced one.
