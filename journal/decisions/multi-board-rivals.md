# Multi-board edits: one decider compared with Skeen's algorithm and pairwise ordering

**Decision:** One board decides each multi-board edit, although plain Skeen's algorithm is about 2 ms faster. In a
simulated partition 1.4% of unrelated moves failed with a decider, and 88% without one. **Commit:** `72e360e`.
**Status:** still holds.

**The problem.** In our design one board, the *decider*, commits or aborts a multi-board edit such as a move. That takes
three rounds of group messages in a row: hold, decide and apply. And because all multi-board edits fit one order, a move
whose outcome is unknown (*in doubt*) can block others that have nothing to do with it. Commit `f542009` implements two
alternatives, chosen by `-Dtessera.multiBoard`:

- **skeen**: the edit goes to all its boards at once. Each votes, tells every other, and counts for itself.
- **pairs**: the decider stays, but an edit waits only for those that share two boards with it, and a board
  in doubt turns away only those.

**Without faults** (`./tessera simulate --compare moves` there): 9 servers, 20 boards, 1 ms round trip. Waits
are p50/p99 in ms, and the rest is per edit. In a race, two planners change one call on two boards at once.

| | lone, 2 boards: wait | datagrams | bytes | syncs | lone, 8 boards: wait | datagrams | 1,000/s: wait | 5,000/s: wait | races that both lost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **decider** | 5.26/5.85 | 67.5 | 6,026 | 23.5 | 5.89/10.28 | 349 | 5.59/9.36 | 6.40/11.88 | 0 of 300 |
| skeen | 3.30/3.70 | 55.5 | 5,314 | 18.5 | 4.40/8.51 | 612 | 3.49/6.81 | 4.12/8.28 | 112 |
| pairs | 5.26/5.85 | 67.5 | 6,026 | 23.5 | 5.89/10.28 | 349 | 5.51/8.64 | 5.98/10.20 | 0 |

Real processes, side by side on an overloaded machine as in [ordering](ordering.md), took 450 edits a second,
half of them moves. In the mean of three runs Skeen used 15% less CPU than the decider, with 28.3 datagrams an
edit against 37.5, and 7.0 syncs against 9.5. Pairs was within the noise of the decider.

Later they ran in turn on 16 cores that were half idle, under the peak's mix at 6,000 edits a second, 5% of them moves. The
command and its caveats are in [ordering](ordering.md); here it had `--server-java-opts '-Dtessera.ordering=size
-Dtessera.multiBoard=skeen'`, and so on. One run of 12 s each, about 3,600 moves, with no wrong answer:

| | moves: p50 | p99 | p99.9 | other edits on quiet boards: p50 | p99 | µs of CPU an edit |
| --- | --- | --- | --- | --- | --- | --- |
| **decider** | 2.96 | 6.85 | 9.81 | 1.10 | 2.87 | 1,212 |
| skeen | 2.43 | 6.70 | 9.72 | 1.17 | 4.20 | 1,142 |
| pairs | 3.04 | 8.24 | 11.5 | 1.12 | 3.86 | 1,137 |

Skeen saves half a millisecond at the median: a move takes 2.1 times a plain edit, against 2.7. Giving up one order saves
nothing that can be seen at this rate. The tails and the CPU differ by no more than the runs do: the plain edits' p99, which
none of this should touch, went from 2.9 to 4.2 ms. Sparse traffic and partitions were not run on real processes.

**In a partition** (`--compare partition`): three of the nine servers are cut off for 6 s, under 200 moves a
second between any two boards, ten times over. A move *across* the cut fails under all three. These are the
shares of the *other* moves, and of default reads, that failed from 2.5 s on. No single-board edit did.

| | a cut at any moment: moves | reads | boards in doubt | if moves across stop after 400 ms: moves | reads | and the cut is aimed at one: moves | reads |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **decider** | 1.4% | 0.7% | 1 of 200 | 1.3% | 0.7% | 8.6% | 4.6% |
| skeen | 88% | 76% | 152 | 58% | 43% | 61% | 44% |
| pairs | 0 | 0.7% | 1 | 0 | 0.7% | 0 | 4.6% |

Every checker held through these runs and the healing, but for `NoCycle`, which was off for pairs.

**Chosen: the decider,** though Skeen is 2 ms faster. A decider holds nothing until it has the votes, and may
abort on silence, so only a cut that falls in the few milliseconds between a vote and its outcome leaves a
doubt. Under Skeen nobody may abort, so *every* move towards a lost board puts its source in doubt until the
cut heals. Refusing such moves once the cut is noticed, the middle columns, is too late.

**What one order without cycles costs:** nothing on a quiet board; 0.1 ms at the median and 0.7 at p99 with 100
moves a second on each board, and 0.4 and 1.7 ms with 500; and all moves of a board in doubt. At the peak a
cut will catch some moves, so the last columns are the ones to expect: about a twelfth of the moves for each
board in twenty that is caught. Pairs would block none, and would not help reads, which wait for holds anyway.
Its cycles are real: with `NoCycle` on, 2 of 200 seeds found one. With it off, 400 seeds passed.

**What Skeen still lacked.** It failed 3 of 400 seeds.

- Nobody knows when all have heard a vote. The first version forgot it when the client settled the edit, and a
  late question then got "no" for a vote that had been yes. The second keeps every vote for ten minutes, which
  a longer doubt would outlast. One seed, with the clocks set six minutes on, was told `aborted` for an edit that
  had been applied; that was not traced further. Doing it right takes receipts like the decider's, which would
  use up some of the saving in datagrams.
- Two seeds broke promise 5: where a decider aborts within 2 s, Skeen can only say `unknown`.
