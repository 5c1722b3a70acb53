# Planted bugs

## The problem

A simulator that passes says little until it is known to fail. So `sim/bugs` holds bugs as patches,
fourteen in the group layer and ten in multi-board edits, and `sim/bugs/run` plants each in a copy of the tree and runs random seeds from 1 on, until
five have failed. Patches, and not flags, keep them out of production code; a test sees that they
still apply.

## Results

The random simulator catches all fourteen. Any change to the core or the faults moves the seeds,
and five failures give only a rough share. The last column counts how many of the group layer's 64
named scenarios fail too.

| Bug | First seed | Seeds failing | First caught by | Scenarios |
| --- | ---: | ---: | --- | ---: |
| `ack-before-sync` | 1 | 5 of 8 | promise 1 | 55 |
| `read-without-round` | 1 | 5 of 9 | linearizability | 2 |
| `serve-before-catching-up` | 1 | 5 of 9 | promise 6 | 18 |
| `snapshot-forgets-outcomes` | 1 | 5 of 22 | promise 2 | 1 |
| `keep-stale-suffix` | 5 | 5 of 27 | promise 2 | 6 |
| `majority-of-view` | 5 | 5 of 37 | promise 1 | 3 |
| `trust-restarted-disk` | 21 | 5 of 69 | promise 2 | 7 |
| `resend-after-pass` | 55 | 5 of 124 | at most one delivery | 1 |
| `ack-while-wedged` | 87 | 5 of 420 | promise 2 | 1 |
| `count-empty-disk` | 169 | 5 of 705 | promise 2 | 3 |
| `cut-by-position` | 63 | 5 of 706 | recovery | 1 |
| `report-before-sync` | 91 | 5 of 877 | recovery | 2 |
| `skip-recheck` | 225 | 5 of 918 | recovery | 2 |
| `ignore-damage` | 597 | 5 of 5,344 | promise 2 | 1 |

A wrong cut often shows as a board that never recovers, not as a lost edit: a member refuses to
drop an entry that it knows is safe, and so can never join the view that left it out.

## What the simulator missed at first

**`ignore-damage`: 0 of 1,500 seeds.** A flipped bit was counted as the group's one old disk, and a
damaged disk that passes for intact is no worse than that. It takes a second bad disk, so five
members. `Amnesia` has a bare majority confirm edits, spoils as many of its disks as the assumption
allows, and cuts off the one that remembers. This is still the hardest bug to catch.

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

Only even seeds have such edits. The last column is out of the 140 scenarios in `tessera.board`.

| Bug | First seed | Seeds failing | First caught by | Scenarios |
| --- | ---: | ---: | --- | ---: |
| `read-past-holds` | 2 | 5 of 13 | half a move | 6 |
| `snapshot-forgets-holds` | 2 | 5 of 17 | replicas differ in their holds | 2 |
| `apply-out-of-turn` | 2 | 5 of 20 | a cycle | 2 |
| `fence-at-own-vote` | 2 | 5 of 21 | half a move | 1 |
| `snapshot-forgets-commits` | 4 | 5 of 36 | a server stops | 1 |
| `commit-leaves-clock` | 4 | 5 of 48 | a read is not a cut | 1 |
| `voter-aborts-alone` | 10 | 5 of 238 | half a move | 22 |
| `forget-abort` | 48 | 5 of 319 | half a move | 1 |
| `commit-any-vote` | 198 | 5 of 1,120 | an edit applied twice | 1 |
| `fence-past-holds` | 150 | 5 of 1,610 | half a move | 2 |

**`fence-past-holds`: 0 of 4,000 at first.** The reads that were aimed at a move took in all of its
boards, and the timestamps alone put such a read behind it. The wait matters only when the board
that showed the first half is outside the read, and its clock is ahead. Those reads now mostly take
one of the move's boards and a stranger.

**`commit-any-vote`: 0 of 4,000 at first, because it was no bug.** The first patch accepted any vote
up to the commit's timestamp. A duplicate's hold is made after the commit has moved the clock, so
its vote is always above that.
