# Testing the simulator with planted bugs

**Decision:** Deliberate bugs are kept as patches in `testing/sim/bugs`, and the random simulator must catch each one. When it
misses one, we add a fault or a checker that is aimed at it. **Commit:** `ebf725c`. **Status:** still holds.

## The problem

A simulator that passes proves little until it is known to fail on broken code. So `testing/sim/bugs` holds deliberate bugs as
patches. `testing/sim/bugs/run` compiles the files that a patch changes against one finished build, puts those classes first
on the class path, and runs random seeds from 1 on, until five have failed. This takes about a second for each bug, where the Maven
build that it replaced took more than ten. Using patches instead of flags keeps the bugs out of production code, and a test checks
that the patches still apply and compile. A bug that random seeds miss instead [names the scenario](view-change-guards.md) that must fail.

## Results

The random simulator caught all 43 bugs at `2a5a43b0`. Each hunt ended at its first
failure (`FAILURES=1`), and each of these seeds passes without the bug. Any change to the core or the faults moves the seeds.

| Bug | First seed | The check that failed |
| --- | ---: | --- |
| `ack-before-sync` | 1 | promise 1, a confirmed edit is on a majority of disks and never lost |
| `read-without-round` | 1 | edits and default reads are linearizable |
| `serve-before-catching-up` | 1 | promise 6, a server that comes back catches up before it answers |
| `skip-recheck` | 1 | promise 2, all replicas apply one order |
| `snapshot-forgets-outcomes` | 1 | an edit takes effect at most once, and has one outcome |
| `read-past-holds` | 2 | no default read shows half a move |
| `snapshot-forgets-holds` | 2 | all replicas of a board have the same holds |
| `half-made-change-dropped` | 3 | promise 5, only a majority of the roster makes a view |
| `judge-by-uninstalled` | 3 | a roster that is taken for installed is installed |
| `no-tombstone` | 3 | a server remembers that a roster is over |
| `commit-leaves-clock` | 4 | promise 4, multi-board edits fit one order with no cycle |
| `keep-stale-suffix` | 4 | promise 2, all replicas apply one order |
| `trust-restarted-disk` | 4 | promise 2, all replicas apply one order |
| `unaligned-batches` | 5 | promise 2, all replicas apply one order |
| `voter-aborts-alone` | 6 | progress |
| `floor-never-falls` | 7 | a request is invalid only for a true reason |
| `resend-after-pass` | 7 | a multicast is delivered at most once |
| `apply-out-of-turn` | 8 | promise 4, multi-board edits fit one order with no cycle |
| `fence-at-own-vote` | 8 | a read of several boards is a cut of the one order |
| `no-joint-majority` | 12 | a roster is installed by a majority of both |
| `stamp-after-stall` | 13 | an edit takes effect at most once, and has one outcome |
| `forgotten-is-given-up` | 14 | progress |
| `reuse-group-numbers` | 14 | promise 5, only a majority of the roster makes a view |
| `survey-omits-working` | 15 | accept-loss is refused for a board that works |
| `snapshot-forgets-commits` | 16 | the server throws an exception |
| `majority-of-view` | 17 | promise 1, a confirmed edit is on a majority of disks and never lost |
| `ack-while-wedged` | 22 | promise 2, all replicas apply one order |
| `lost-order-returns` | 33 | an order that was lost does not come back |
| `second-change-early` | 42 | a roster that is taken for installed is installed |
| `count-empty-disk` | 51 | promise 2, all replicas apply one order |
| `forget-abort` | 78 | no default read shows half a move |
| `look-while-away` | 78 | all replicas of a board have the same holds |
| `give-unvouched-state` | 118 | a wrong state never spreads or wins |
| `forget-without-trace` | 125 | an edit takes effect at most once, and has one outcome |
| `report-before-sync` | 133 | once faults stop, the fleet recovers |
| `commit-any-vote` | 278 | an edit takes effect at most once, and has one outcome |
| `cut-by-position` | 283 | once faults stop, the fleet recovers |
| `adopt-from-mirrors-only` | 339 | a request is invalid only for a true reason |
| `newcomer-erases-early` | 405 | a roster is installed by a majority of both |
| `log-unvouched-state` | 452 | a wrong state never spreads or wins |
| `fence-past-holds` | 1,500 | no default read shows half a move |
| `grant-without-round` | 2,030 | edits and default reads are linearizable |
| `ignore-damage` | 2,263 | promise 2, all replicas apply one order |

**`look-while-away` had become much harder to catch,** and later went out with [the worker thread](deferred-delivery.md). It failed 3 of 18 seeds at `6a7a74d`, and 1 of 700 in a later hunt. We suspected
a weaker checker, but the old failures were crashes. In the one that we traced, the planted bug led into a real one: `reconsider`,
now in `ReadHandler`, was re-entered and read an empty queue. `731d549` fixed that, so now the bug must change a board's state to be seen.

## Earlier results for the group layer

These hunts went on to several failures, which gives a rough share. The last column is from a still earlier
run, and counts how many of the 72 named scenarios that the group layer had then failed too.

| Bug | First seed | Seeds failing | First caught by | Scenarios |
| --- | ---: | ---: | --- | ---: |
| `ack-before-sync` | 1 | 5 of 12 | promise 1 | 63 |
| `serve-before-catching-up` | 3 | 5 of 12 | promise 6 | 20 |
| `read-without-round` | 1 | 5 of 16 | a stale read | 2 |
| `unaligned-batches` ([the log's](torn-sectors.md), added later) | 23 | 24 of 300 | promise 2 | |
| `floor-never-falls` ([the clocks'](wrong-clocks.md), added later) | 12 | 3 of 44 | `expired` without a reason | |
| `forget-without-trace` (the same) | 269 | 3 of 833 | two effects or outcomes of one edit | |
| `reclaim-early-pieces` ([the checkpoints'](../experiments/large-checkpoints.md), added later) | 16 | 1 of 18 | progress | |
| `ignore-missing-pieces` (the same) | 60 | 1 of 63 | a server stops | |
| `ack-end-of-log` ([the stable view's](../experiments/fewer-visits.md), added later) | 3 | 1 of 6 | promise 1 | |
| `take-reference-for-own` (the same) | 5 | 1 of 6 | promise 2 | |
| `snapshot-forgets-pass` (the same) | 67 | 1 of 67 | promise 2 | |
| `order-late-offer` (the same) | 518 | 1 of 521 | at most one delivery | |
| `keep-stale-suffix` | 10 | 5 of 28 | a server stops | 6 |
| `snapshot-forgets-outcomes` | 1 | 5 of 37 | two effects or outcomes of one edit | 1 |
| `trust-restarted-disk` | 7 | 5 of 37 | promise 2 | 8 |
| `majority-of-view` | 6 | 5 of 40 | promise 1 | 2 |
| `resend-after-pass` | 11 | 5 of 125 | at most one delivery | 1 |
| `give-unvouched-state` | 118 | 5 of 397 | a wrong state spreads | |
| `cut-by-position` | 447 | 5 of 629 | recovery | 1 |
| `count-empty-disk` | 101 | 5 of 824 | recovery | 3 |
| `log-unvouched-state` | 223 | 5 of 1,302 | a wrong state spreads | |
| `ack-while-wedged` | 56 | 5 of 1,327 | promise 2 | 1 |
| `skip-recheck` | 91 | 5 of 4,992 | recovery | 2 |
| `ignore-damage` | 1,515 | 5 of 6,158 | promise 2 | 1 |
| `report-before-sync` | 1,573 | 2 of 10,000 | recovery | 2 |

The rarest fail one seed in a thousand or fewer, so the 3,000 seeds of a build can miss one of
that kind. Every bug that was tried against the scenarios fails at least one.

A wrong cut often shows as a board that never recovers, not as a lost edit: a member refuses to
drop an entry that it knows is safe, and so can never join the view that left it out.

## What the simulator missed at first

**`ignore-damage`: 0 of 1,500 seeds.** A flipped bit was counted as the group's one old disk, and a
damaged disk that passes for intact is no worse than that. It takes a second bad disk, so five
members. `ForgottenAckFault` has a bare majority confirm edits, spoils as many of its disks as the assumption
allows, and cuts off the one that remembers.

**`report-before-sync` and `skip-recheck`: 0 of 3,000**, even with a first plot aimed at them. Both
need five members, a proposal that only some hear, reporters that forget, and a rival view of a
lower number. The first `HalfHeardProposal` woke the coordinator after 600 ms or more, when the
others would suspect it and not report, and it let the old sequencer hear of the promise. Writing
the story by hand showed the timing. Such plots need a quiet stage, so they have one seed in eight
to themselves, and the other seeds stay as dense with faults as before.

**`resend-after-pass`: 0 of 1,500**, though we aimed traffic at the pass. Our guess that the moment
was too rare was not the point: a board passes over a second copy of an edit, so the bug was there
and no checker could see it. `NoDuplicates` now judges the group's own promise.

**A catch can be false.** In early hunts one seed "caught" three different bugs, and failed with
none planted too. The script therefore replays the first failing seed on the clean tree.

**A patch can apply and be wrong.** Two no longer compiled, since a bare insertion goes by its line
number alone. Every hunk must now replace a line. Later `give-unvouched-state` drifted to an identical line in another method,
where it changed a checkpoint and not a state transfer. `testing/compile-patch` therefore also refuses a hunk whose lines occur twice in their file.

**No step was ever late.** A turn stepped 256 disturbed replicas, and a run had at most nine groups. So
the simulator could not see a message overtake a step, which stopped a server (`BacklogTest`). Small
settings now allow one such step a turn.

## What the scenarios found

A replica that was judged to have diverged began its rebuild only at its next step. On an idle board
that came a second later, from an unrelated timer. Random runs allow a minute for recovery, and had
not minded. The verdict now wakes the replica.

One scenario could not fail: twelve flipped bits left a replica untrusted even with `ignore-damage`
planted. It now flips one, among the edits. Running the scenarios against the bugs is how we knew.

## Earlier results for edits on several boards

Only even seeds have such edits. The last column is out of the 143 scenarios in `tessera.board`.

| Bug | First seed | Seeds failing | First caught by | Scenarios |
| --- | ---: | ---: | --- | ---: |
| `read-past-holds` | 2 | 5 of 20 | half a move | 2 |
| `apply-out-of-turn` | 6 | 5 of 20 | a cycle | 1 |
| `fence-at-own-vote` | 6 | 5 of 26 | a read is not a cut | 1 |
| `snapshot-forgets-holds` | 2 | 5 of 27 | replicas differ in their holds | 2 |
| `commit-leaves-clock` | 8 | 5 of 33 | a cycle | 1 |
| `snapshot-forgets-commits` | 32 | 5 of 84 | a server stops | 1 |
| `voter-aborts-alone` | 32 | 5 of 115 | recovery | 22 |
| `forget-abort` | 32 | 5 of 260 | half a move | 1 |
| `commit-any-vote` | 32 | 5 of 822 | two effects or outcomes of one edit | 1 |
| `fence-past-holds` | 1,406 | 5 of 3,334 | half a move | 2 |

**`fence-past-holds`: 0 of 4,000 at first.** The reads that were aimed at a move took in all of its
boards, and the timestamps alone put such a read behind it. The wait matters only when the board
that showed the first half is outside the read, and its clock is ahead. Those reads now mostly take
one of the move's boards and a stranger.

**`commit-any-vote`: 0 of 4,000 at first, because it was no bug.** The first patch accepted any vote
up to the commit's timestamp. A duplicate's hold is made after the commit has moved the clock, so
its vote is always above that.

## Earlier results for roster changes

Only every third seed changes a roster. These hunts ended at three failures. The last row was taken again after
`InstalledRosters` was made stricter; the others date from before.

| Bug | First seed | Seeds failing | First caught by |
| --- | ---: | ---: | --- |
| `judge-by-uninstalled` | 6 | 3 of 12 | a roster is taken for installed, and is not |
| `no-joint-majority` | 6 | 3 of 26 | a majority of both |
| `no-tombstone` | 6 | 3 of 30 | a server stops |
| `half-made-change-dropped` | 42 | 3 of 48 | promise 5 |
| `second-change-early` | 45 | 3 of 219 | a roster is taken for installed, and is not |
| `newcomer-erases-early` | 912 | 3 of 2,281 | a majority of both |
| `look-while-away` | 6 | 5 of 56 | a server stops |

Four are caught first by `InstalledRosters`, which judges the rule itself. We have not measured whether the
seeds would also carry them as far as a lost edit.

## Results for recovery

A bug whose name begins with `rival-` is hunted among the seeds with rival sides, from 10000000000 on. The table counts from there.

| Bug | First seed | Seeds failing | First caught by |
| --- | ---: | ---: | --- |
| `rival-ids-ignored` | 1 | 16 of 61 | the commands do not reunite the fleet; on 7 seeds, a former survivor rolls a board back |
| `rival-no-fence` | 1 | 8 of 26 | a board is rolled back without a command |
| `rival-copy-dropped` | 1 | 3 of 10 | a confirmed edit cannot be read |
| `rival-no-offset` | 1 | 1 of 2 | a `seq` means two edits |
| `rival-copy-always-redundant` | 7 | 3 of 15 | a confirmed edit cannot be read |
| `rival-tail-keeps-numbers` | 53 | not counted | a `seq` means two edits |
| `rival-halves-unlisted` | 62 | 3 of 168 | a half-applied move is not listed |

**`rival-tail-keeps-numbers`** is caught by a check of the history that was added for it, after a first hunt had found nothing in two minutes.

**`rival-ids-ignored` was caught at first only because the fleet did not reunite.** The check for a rollback came after that step, and now comes before it too. A first form of this bug gave a recovered directory its ancestor's id. Its runs did not end, so it was not kept.

## Pairing each bug with a scenario

`./check` only compiled the bugs, since a hunt takes minutes. Each now names a scenario that fails with it, and `./check` runs all 75 pairs in about 12 minutes of processor time, beside Maven.

The pairs were found by running the likeliest classes of scenarios with each bug until one failed. For six bugs none did: `grant-without-round`, `order-late-offer`, `snapshot-forgets-pass`, `take-reference-for-own`, `deferred-overtaken` and `snapshot-lacks-deferred`. `OrderingGuardsTest` stages those. Two first attempts caught nothing. A view change does not overtake deferred edits even with the bug, whereas another scenario's entries do. And a wrong checkpoint was replaced by a right one before the scenario restarted its server.

The scenario for `snapshot-lacks-deferred` catches it on two seeds of three, so a pair is tried on up to four. Some pairs are only the first scenario that happened to fail, and were not written for their bug.
