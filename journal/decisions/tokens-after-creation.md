# The directory does not reserve its servers

**Decision:** Heavy traffic in the directory no longer makes its members pass other tokens away (`ApplicationFactory.mayReserveServers`). **Commit:** `3a618b98`. **Status:** still holds.

## The problem

At 75,000 edits a second on one machine, the p99 was [several times that of `6a7a74d`](../runs/earlier-measurements.md#on-one-machine-this-work-cost-speed), and the protocol thread took 11 µs more for an edit.
Profiles summed over the nine servers were flat, and showed no cause. The figures of each server did. The three seeds forwarded half as many requests as the others, and their protocol threads were
80 to 86% busy against 88 to 91%. Three other servers were still passing 11 to 20 tokens a second, where `6a7a74d` passed none.

Creating 20,000 boards is heavy traffic for the directory. Its members therefore [counted as reserved](../experiments/busy-boards.md), and passed on the tokens of the new boards. A server returns only 40 tokens a second,
so the measurement ran with tokens and clients in the wrong places. In `BusyBoardTest`, creating 1,500 boards moved 585 tokens.

## What we tried

Each figure is one run on nine unpinned servers with 32 cores. The groups of rows ran on different machines.

| variant | quiet p99, ms | protocol thread, µs an edit |
| --- | --- | --- |
| `e06c444e`, with a profiler | 1,779 · 1,632 | 109 · 109 |
| a heap of timers, and prefetching each replica's objects, with a profiler | 1,642 · 1,448 | 110 · 108 |
| | | |
| `6a7a74d` | 50 | 96 |
| a heap of timers, on `4484a777` | 547 | 104 |
| the same, admitting 512 edits in a turn instead of 128 | 118 | 103 |
| the same, and a balancer's margin of 5% instead of 20% | 288 | 103 |
| a heap of timers, and asking all members instead of a thrifty quorum | 418 | 108 |
| | | |
| `6a7a74d` | 475\* · 58 · 63 | 92\* · 98 · 98 |
| **the directory reserves no server** (`3a618b98`) | 113\* · 95 · 117 | 101\* · 101 · 101 |

A star marks a run whose host was short of processors. The last row also has other changes to the gateway and to admission, which were not measured apart.
In it the seeds forward as many requests as the others, and next to no token moves.

- **We guessed that overlapping the cache misses would help, and it did not.** Commit `90eea954` read a replica's objects before each step, and `81c76300` removed that.
  The profile showed the same misses in the prefetching methods. Only fewer objects will help.
- **We guessed that the worker thread took less of the work.** It does run for 5 µs less, but the protocol thread spends only 1 µs more on applying edits.
- The indexed heap of timers and the other small changes of `15deff53` took about 2 µs out of their own methods in the profile, which is less than the runs differ.

## Not solved

The protocol thread still takes 3 µs more than at `6a7a74d`, and the p99 is nearly twice as long. A board with a short burst of heavy traffic still moves tokens that return slowly.
