# Planted bugs

## The problem

A simulator that passes says little until it is known to fail. So `sim/bugs` holds bugs as patches,
fourteen in the group layer and ten in multi-board edits, and `sim/bugs/run` plants each in a copy of
the tree and runs random seeds from 1 on, until five have failed. Patches, and not flags, keep them
out of production code; a test sees that they still apply.

## Results

The random simulator catches all twenty-four; the group layer's come first. Any change to the core or
the faults moves the seeds, and five failures give only a rough share. The last column counts how many
of the group layer's 72 named scenarios fail too. Two later ones are in [witnesses.md](witnesses.md).

| Bug | First seed | Seeds failing | First caught by | Scenarios |
| --- | ---: | ---: | --- | ---: |
| `ack-before-sync` | 1 | 5 of 12 | promise 1 | 63 |
| `serve-before-catching-up` | 1 | 5 of 12 | promise 6 | 20 |
| `read-without-round` | 2 | 5 of 16 | half a move | 2 |
| `keep-stale-suffix` | 2 | 5 of 17 | a server stops | 6 |
| `majority-of-view` | 5 | 5 of 52 | promise 1 | 2 |
| `snapshot-forgets-outcomes` | 1 | 5 of 52 | two effects or outcomes of one edit | 1 |
| `trust-restarted-disk` | 3 | 5 of 53 | promise 2 | 8 |
| `resend-after-pass` | 3 | 5 of 68 | at most one delivery | 1 |
| `ack-while-wedged` | 25 | 5 of 241 | promise 2 | 1 |
| `cut-by-position` | 174 | 5 of 421 | promise 2 | 1 |
| `count-empty-disk` | 399 | 5 of 706 | promise 2 | 3 |
| `skip-recheck` | 205 | 5 of 2,247 | recovery | 2 |
| `report-before-sync` | 1,375 | 5 of 4,969 | recovery | 2 |
| `ignore-damage` | 597 | 5 of 5,674 | promise 2 | 1 |

The rarest fail about one seed in a thousand, so the 3,000 seeds of a build can miss one of
that kind. Every bug also fails at least one scenario.

A wrong cut often shows as a board that never recovers, not as a lost edit: a member refuses to
drop an entry that it knows is safe, and so can never join the view that left it out.

## What the simulator missed at first

**`ignore-damage`: 0 of 1,500 seeds.** A flipped bit was counted as the group's one old disk, and a
damaged disk that passes for intact is no worse than that. It takes a second bad disk, so five
members. `Amnesia` has a bare majority confirm edits, spoils as many of its disks as the assumption
allows, and cuts off the one that remembers. This is still the rarest catch.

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

## What the scenarios found

A replica that was judged to have diverged began its rebuild only at its next step. On an idle board
that came a second later, from an unrelated timer. Random runs allow a minute for recovery, and had
not minded. The verdict now wakes the replica.

One scenario could not fail: twelve flipped bits left a replica untrusted even with `ignore-damage`
planted. It now flips one, among the edits. Running the scenarios against the bugs is how we knew.

## Edits on several boards

Only even seeds have such edits. The last column is out of the 143 scenarios in `tessera.board`.

| Bug | First seed | Seeds failing | First caught by | Scenarios |
| --- | ---: | ---: | --- | ---: |
| `snapshot-forgets-commits` | 2 | 5 of 20 | a server stops | 1 |
| `read-past-holds` | 2 | 5 of 21 | half a move | 2 |
| `snapshot-forgets-holds` | 2 | 5 of 22 | replicas differ in their holds | 2 |
| `apply-out-of-turn` | 2 | 5 of 24 | a cycle | 1 |
| `fence-at-own-vote` | 10 | 5 of 28 | a read is not a cut | 1 |
| `commit-leaves-clock` | 10 | 5 of 32 | a read is not a cut | 1 |
| `forget-abort` | 72 | 5 of 200 | half a move | 1 |
| `voter-aborts-alone` | 12 | 5 of 202 | recovery | 22 |
| `commit-any-vote` | 12 | 5 of 915 | two effects or outcomes of one edit | 1 |
| `fence-past-holds` | 58 | 5 of 2,983 | half a move | 2 |

**`fence-past-holds`: 0 of 4,000 at first.** The reads that were aimed at a move took in all of its
boards, and the timestamps alone put such a read behind it. The wait matters only when the board
that showed the first half is outside the read, and its clock is ahead. Those reads now mostly take
one of the move's boards and a stranger.

**`commit-any-vote`: 0 of 4,000 at first, because it was no bug.** The first patch accepted any vote
up to the commit's timestamp. A duplicate's hold is made after the commit has moved the clock, so
its vote is always above that.
