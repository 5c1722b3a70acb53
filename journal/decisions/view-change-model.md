# Model checking the view change with Spin

**Decision:** A Spin model checks the view change exhaustively for three members, with restarts and a bad disk. It found
no flaw, and showed why the coordinator must recheck every report before it ends the old view. **Commit:** `84a083e`.
**Status:** still holds.

**Problem.** The view change's rules for restarts and bad disks had been tested only by random exploration. A run that
breaks such a rule needs a dozen steps in one exact order, which random sampling can miss. `testing/spec/view-change.pml`
searches all orders for three members. It found no flaw in the design.

## Making it fit

The first model kept Recheck as a round of separate answers, kept reports that had gone stale, and
dealt view numbers to coordinators at the start. With only two view changes and one edit it had
passed 8.4 million states, unfinished, when it was stopped. Four changes, made together, brought that
search down to 443,606 states and three view changes to 10.1 million:

- Recheck became one instant. Failing it is permanent, so this is exact, and it says what the round
  is for: it makes reports that were each true once true *together*.
- The coordinator is chosen at the cut, and a lemma checks that no number can be cut twice.
- Acknowledgements of what is already safe are cleared.
- The first bad disk is member 0's.

Restarts need no bound. An incarnation is not a counter in the model, but the bits that a restart
clears in the reports and views that name it. An old disk is any history at all, so no copy is stored.

Spin's `-DCOLLAPSE` did not help: three view changes with two edits ran out of 9 GB after 32.5 million
states, where plain storage finished 57.1 million in 10.6 GB. That run still ended with `errors: 0`,
which is why `testing/spec/check` looks for "Search not completed" too.

## What it taught

**Recheck matters sooner than we thought.** By hand, the shortest loss without it took three view
changes. Spin needs two, and no edit:

1. A and B promise 2, which is A's number. B and C promise 3, which is B's, and B cuts. C logs view 3.
2. C is wiped, and with that forgets its promise. It promises 2.
3. A has the whole roster's reports, two of them proven, and cuts. A and C log view 2: it is safe.
4. B logs view 3 at the same position. With C's old acknowledgement, that is safe too.

Recheck stops step 3: B is no longer on promise 2.

**Background learning must stop when a view change starts.** The model lets them overlap, and nothing
safe is lost. But an extra assertion in an early version, that a member never drops an entry which it
has itself learned as delivered, failed with two view changes and no fault. A coordinator had cut,
then learned an entry that a later view had made safe, and then went back to its own stale cut. The
code is guarded twice: `StateTransferReceiver.reset` drops the answers of an earlier phase, and
`GroupLog.canAppend` displaces nothing safe.

**The code departs from the first design in two ways, and both hold.** A report that is not intact
helps no quorum, but may still be the cut. And a coordinator fetches all that its donor has of the
cut's view, which may be more than was reported. The model now does both, and gives a damaged disk
any history so that the first is tested. That took three view changes from 10.1 to 12.4 million states.

**Three members can't test the second quorum rule apart from the third**, since a majority plus one
is everybody. That takes five, and is left to the simulator.
