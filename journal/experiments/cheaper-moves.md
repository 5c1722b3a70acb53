# Cheaper moves: four entries, three rounds, and a window of their own

**Decision:** A move's receipt and release share the entries of later messages. A sole voter hears of the commit while it is ratified, and a loss asks that voter. A server has only a few dozen moves under way.
**Commits:** `87b52ab5`, "admission: give multi-board edits a small window and a queue of their own" and "board: commit a move in three rounds". **Status:** still holds.

## The problem

Moves were 5% of the edits and about 30% of the protocol thread. Each took six log entries, and four synced rounds in a row. A surge of them made all edits wait for seconds, with no fault.

A move changes two boards, so it cannot cost less than two edits. With a decider that may abort on silence, [which we keep](../decisions/multi-board-rivals.md), it needs three rounds, and with the ratification four entries.

We profiled `--workload moves --servers 5 --unpinned --size 0.1 --scale 0.2` on ten cores of a busy machine. No method took more than 2.3% of the protocol thread, and the largest were first touches of cold objects.
The state machines took 28%, and most of the rest was the cost of an entry in the group layer and the links.

## Fewer entries

| Option for the receipt and the release | Result |
| --- | --- |
| Drop the release: the voter remembers its part only as it does an outcome. | Not built. It would forget the part after ten minutes, and the recovery below needs its answer whenever the operator comes. |
| Batch a board's receipts in one entry. | Not built. By our estimate it saves a fifth of them, since most boards have under one move a second. |
| **Let them share the entry of the board's next message, of any kind** (`LazySteps`). | Chosen. A stream of 100 moves takes at most 420 entries, where it took 600. A board with no other message within a second saves nothing. |

A release now goes to the voter's sequencer even if there is a local replica, because a follower has few messages that could carry it.
An applied part waits longer for its release, so it had to become cheap: it drops its operations, sets no 200 ms timer, and does not stop a follower from deferring.

In that workload, sharing took the protocol thread from 580 to 546 µs of CPU for each edit, in one run each, and left the garbage as it was. **We had guessed at 15% or more.** The steps themselves still run on every replica, and now on colder objects.
A hash table for the tally's partners took its lookup from 2.2% of the thread to 1.1%.

Dropping one filter from the list of pending parts was a mistake, which two random seeds in 500 found. A watcher can get a snapshot while a part is being applied, and then saw that part as pending (`StateMachineTest.aPartIsNotPendingInASnapshotAtItsOwnSeq`).

## Three rounds

[The ratification](../bugs/survivor-applies-an-aborted-move.md) proves to the survivor of a loss that a decision was safe. A commit on a voter proves the same. An earlier trial sent both together and let the survivor drop what was not ratified, and true losses then halved 3 of 69 moves, against none of 84.

So the survivor now sends the voter a revocation, and the voter's own order decides whether the commit or the revocation came first (`Ratifier`). We had once rejected this, because a voter forgets a settled part. But it forgets none before the receipt, which follows the ratification.
The price is that the survivor is in doubt while that voter is silent. With two voters no single step could decide, so those edits keep four rounds. [The model](../../testing/spec/README.md#an-early-commit-ratificationpml) shows five rules that each matter.

We counted halves in the simulator. A decider took 2,000 moves a second. One follower was cut off, the other two members were wiped 0 to 19 ms later, and the loss was accepted. Each cell is the sum of 400 seeds, with 77,940 moves, and varies by about 200.

| halved moves if the survivor was | usually outside the thrifty quorum | usually in it | both |
| --- | ---: | ---: | ---: |
| four rounds | 10,748 | 4,320 | 15,068 |
| three, unless a member is suspected | 10,964 | 5,540 | 16,504 |
| and unless this decision took twice as long as its vote | 10,804 | 4,783 | 15,587 |
| **and for as long again after such a decision** | 10,476 | 3,809 | 14,285 |

**We had argued that the second row must equal the first.** It does not, because a group stalls when a member of its thrifty quorum goes, and three rounds then finish the backlog sooner, on servers that are about to be lost. The survivor has never heard of those moves.
A late decision is the first sign of that, so the coordinator then falls back to four rounds. A surviving sequencer halved none in 24 runs, with four rounds or as in the second row. No survivor ever had the only share.

## A surge of moves

`--workload move-surge --scale 0.4 --size 0.5 --threads 2` reproduced the waits on ten cores. Admission counted a move as one edit, and limited only the edits of one turn and thousands of open ones. But a move is cheap to start, and its work comes rounds later, on servers that cannot refuse it.
So thousands got in, and every board's messages queued behind theirs. Once a hold was 200 ms old its voter sent reminders too, and that timer took 11% of the thread in one profile. A subject's other edits also waited behind its moves in the admission queue.

| Option | Result |
| --- | --- |
| A few moves in each turn. | Not built. An idle server has many turns, and would still swamp a busy voter. |
| A window that follows the latency of other edits. | Not built. [Such limits](../decisions/admission.md#the-second-version) were removed once, and cannot tell a surge from a higher load. |
| **A small fixed window, and a queue apart from the subject's other edits** (`MoveWindow`). | Chosen. With 64 places and four rounds, the bystanders' p99 fell from 1,720 to 135 ms and their longest wait from 4.4 s to 256 ms, in one run each. It was 22 to 42 ms in the calm. |

The excess now waits among the moves, or is refused and sent again: in those runs their p99 rose from 2.4 to 4.8 s. One-core servers show the trade in the simulator, with four rounds and the options of `CollapseTest.aSurgeOfMovesWaitsOutsideAndDoesNotHoldUpOtherEdits`:

| places | quiet boards, p50/p99 in ms (calm: 20/32) | edits confirmed a second | a server's reminders in 2 s |
| --- | ---: | ---: | ---: |
| no limit | 387/712 | 10,503 | 1,043 |
| 64 | 45/374 | 9,153 | 6 |
| 32 | 29/86 | 8,399 | 0 |

We chose 48, which with three rounds carries what 64 did with four. Where every move takes 200 ms and there are no other edits, a lane starts only 240 a second.

## All three together

One commit ran alternately with and without the three changes, on a 32-core virtual machine, with lanes. The host withheld about 265 s of processor time from each run of the first pair, 56 and 22 s from the second, and under 4 s from the third. Times are in ms, and no answer was wrong.

| | without | with |
| --- | --- | --- |
| `--workload quick --scale 0.2`, 8 s after 24 s of warm-up: moves, p50 | 171 · 16.2 · 16.3 | 19.3 · 14.2 · 11.2 |
| moves, p99 | 1,185 · 73 · 80 | 73 · 65 · 85 |
| quiet boards, p99 | 1,026 · 58 · 69 | 46 · 44 · 68 |
| protocol threads, µs busy for each edit | 353 · 272 · 273 | 276 · 258 · 237 |
| `--workload move-surge --threads 2`, a surge of 8 s in 14: quiet bystanders, p99 | 149 · 152 · 86 | 66 · 61 · 50 |
| bystanders' p99 over its calm value | 4.2 · 8.7 · 3.4 | 2.4 · not measured · 1.5 |
| moves, p50 | 173 · 91 · 81 | 120 · 73 · 55 |
| moves, p99 | 462 · 425 · 287 | 1,252 · 1,134 · 826 |

## What is left

- **The p99 of moves at 30,000 edits a second misses its target of 20 ms.** In these short runs it follows that of single-board edits, which was itself over 40 ms.
- The window makes a surge's own p99 nearly three times as long, and bystanders still notice a little. In a closed loop with half of the edits moves, three servers carried 10,346 and 10,456 edits a second with it, and 12,297 and 10,592 without, on a busy machine.
- Four of the six surges installed a few views without a fault, two with each commit. We did not trace that.
