# Checking real servers from their clients' records

**Decision:** The `torture` tool runs real servers under load and faults, records every request and answer, and checks
the record against each documented promise. It was written from the public contract alone, and verifies the order that
the servers claim instead of searching for one. **Commit:** `e70f16b`. **Status:** still holds.
[torturing-rosters](torturing-rosters.md) extended it to roster changes. [torture-experiments](torture-experiments.md)
added long pauses, clock jumps and accepted losses.

**Problem.** The simulator checks the protocol, and was written with knowledge of its internals. We also wanted a
checker of real processes that knows only what we tell users. So `torture` was written from the promises and the public
contract, without reading the implementation, and it depends on no other module.

**No search.** A general linearizability checker looks for an order that explains a history, at a
cost that explodes with concurrency and unknown outcomes. Here every answer names a `seq`, so the
servers *claim* an order and the checker only tests the claim: replay it through a model, and compare
it with one client clock. That is why the load runs in one process.

**One file per board.** A board is judged alone; only multi-board edits and reads are kept for the
rules across boards. A 10-minute run offered 3,000 edits/s, applied 1,035,900 and left 447 MB of
gzipped JSON lines; start-up and checking together took 46 s. A made-up board of 1.1 million edits
and 6.6 million events, about what the busiest would get in 30 minutes, was checked in 149 s on a busy
machine within a 2 GiB heap. The checker takes one thread for each 2 GiB.

**Faults aimed at the promises.** A wipe at a random moment is harmless, since the other two
replicas have everything. The episode that matters cuts one replica off, lets the others confirm,
swaps the disk of one of those, and lets it meet only the one that is behind. Likewise "refused has no
effect" shows only in edits that are never resent, and a short run sees boards forget only because
some edits are dated almost 5 minutes back.

**Does it catch anything?** 75 doctored records each fail the rule that they should. On real
servers, putting old disks under *all three* replicas, which is beyond the assumptions, broke 13 of
the 28 checks, DURABLE among them.

**Time.** A missed time may be the machine's fault, so the record has the recorder's own stalls, and
the short run reports times without failing on them. On 2 contended cores a 35 s run got through 3
episodes instead of 7, so `--episodes` now sets a floor.

## What the first runs found

Three runs of 4, 10 and 4 minutes (seeds 2, 4 and 5; the last with 10% multi-board edits), on a
machine with more runnable threads than cores. No edit was lost, doubled, split or misordered.

1. Just after a board is made, `/v1/replicas` can show a `member` at `seq` 0 with a hash of zeros,
   while the other replicas show the hash of the initial state.
2. A `local` watch opened on a replica that had restarted and not yet been flushed was accepted,
   and then heard no `stalled` through a 24 s partition.
3. Over 3 s into a partition, a server on the minority side answered `unknown` rather than `refused`,
   12 times in one run and 88 in another. Both times its companion on that side had just restarted.
4. Edits with a `timeoutMs` under 1 s were answered up to 4.7 s after they were sent. In the two
   runs where we looked, every such server had been started or resumed less than 10 s before.
   Whether that is cold code on a starved machine or a blocked thread is not known. No request with
   the default 5 s was late in those two.

**A wrong guess.** At `seq` 0 no edit event gives the hash, so the first sighting served as the truth,
and once the report blamed three right answers for disagreeing with the wrong one. It now names both.

Two later false alarms were first mended too widely:

- **A copy of a move ended as `unknown`** in a hand-over, 10 ms after its twin was confirmed and then settled.
  The excuse also fitted a copy that hung until its deadline while a resend got through. Now it ends at 4 s.
- **A board with a restarted, unproven replica waited** for another to start. The excuse also fitted the start
  of a server that held none of it. Now the server must hold the board.

## Half an hour on the finished code

`./tessera torture --seconds 1800 --rate 2000` at `f101b61`, run once, with seed 1799081944499, 15%
multi-board edits and times judged. **All 28 checks were kept**; none was slow or untested.

Five servers and 24 boards met 613 faults: 158 kills, 126 pauses, 199 partitions, 15 one-way and 14
partial ones, 29 spells of loss, 34 wipes and 38 old disks. Clients were told of 1.85 million confirmed
edits; 247,354 multi-board edits were applied. The longest wait for an outcome was 25.6 s, and the
longest partitions last up to 25 s. None of the four findings above came back.

Throwaway scripts asked the same record what the rules don't:

- **Failover.** MAJORITY_WORKS bounds no failover, whatever its line in the report says. In 517 cases of
  a board losing a minority, to one fault of over 2 s, the first new edit was decided after 0.08 s at
  the median, 0.79 s at p99 and 1.5 s at worst. Two cases, of one kill, took over 1 s.
- **Restarts.** Edits were still refused up to 9 s after a killed server listened again, typically 3 s.
  Where we looked, it was still reading its log or waiting for the directory.
- **Moves on a minority side.** Of 156,000 attempts at new ones 3 s into a partition (counted once
  for each board cut off), none was
  confirmed or left `unknown`.
- **`held` is the commonest outcome** of this crowded load: 1.8 million single-board edits, against 1.6
  million confirmed. We suspected false collisions, and took the 743,000 held edits that only set a note.
  For 90%, a multi-board edit naming that very call was open, or answered in the last 100 ms. The rest
  all came during a fault or within 8 s of one, when a hold can outlast its client's answer. On a
  quiet cluster none of 720 holds was left 20 ms after the answer.

### By hand

On `./tessera dev`, at the same commit.

| what | result |
| --- | --- |
| Two moves of one ship race, 1,800 times | Exactly one won, always at the first try, and the ship was on that board alone. |
| Two edits with different deciders race for two shared voters, 600 times | Both were `held` at first in 100. Exactly one won in the end, within 4 tries. |
| 2,400 moves and 3,200 other edits, on one berth and crane in windows that only touch | None was `held`. |
| 11 kinds of edit against each of 28 stuck holds | The 6 that collide were always `held`, the other 5 never. |
| The decider's majority is paused under load, 6 times | The voter took every single-board edit, and served `atLeast`, history and watchers. Default reads and cuts were `in_doubt` after 2.0 to 2.1 s. `pending` came within 0.35 s, and again at the end. Reads worked within 0.12 s of resuming, and every ship was on the right board. |
| The same with moves among four more boards, 4 times | Only the voter was in doubt. |
| The Java client, four sessions queueing ten edits at a time, through 6 pauses and 6 kills | 21,870 confirmed, once each and in order; watches had no gap. |
| The same, with four of five servers down for over 9 minutes | All 6,250 were confirmed, once each and in order. |
| Limits, rights, start-up errors and the README's example | As documented. |

## Upkeep: SIGTERM, backups, rotation and overload

These four had tests of their own, but had met neither each other's load nor the checker. A backup is judged by restoring it and
reading the new cluster, so the checker needs no second reader of the file's format. Every run of that round, in order, on ten cores:

| run | result |
| --- | --- |
| 720 s at `e871dad`, without the new episodes | CALM_DRAIN broken, once in 6,453 attempts. |
| 240 s, the new episodes' first | HAND_OVER broken once. BACKUP, COMPLETE and RECOVERY too, because the episode restored without `--keep-seqs`. |
| 600 s at `573e9d9`, `--rate 2000` | ANSWER_TIME broken 9,501 times. |
| 480 s at `0b88140`, `--rate 2000`, with the recorder mended and the worker thread always willing | All 44 kept. |

**CALM_DRAIN was the system's.** A stalled replica forwards no edit to a peer that it believes to be stalled too. Members part from a leaver
with a notice that says nothing of their work, so between those notices and its own erasure it vetoed them all, and refused. Thousands of edits
swept across that moment in the simulator never met it, since there the replica's step follows the notice at once. Pausing the leaver, so that
notices and edit come in one turn, failed two seeds of six (`DrainTest`). A leaver now vetoes nobody.

**HAND_OVER was the rule's.** Two copies of a move were sent at once. The first was confirmed and settled, and 10 ms later the second was
`unknown`, as the contract allows. The stopping server held neither board. Only such a copy is now excused.

**ANSWER_TIME was the recorder's.** In the four boards that we sampled, only WebSocket edits were late, on all six servers alike. Answers that quote the
server's clock put the whole delay, up to 4.9 s, before the server had parsed them, while HTTP took milliseconds. The recorder sent one frame for each turn
of its thread, which a surge makes long. With frames sent from another thread none was late; the rule is unchanged.

**A surge is a thin test of the worker thread.** With three servers on one processor it ran for 3.3 s in all, in 600 s. So for the last run we took
`traffic.isStrained()` out of `ProtocolThread`, and it ran for 67 s, through every kind of fault.

The run that passed after the recorder's fix had another seed and length than the one that failed. So that one was repeated as it had been (seed 1799103681180,
600 s, `--rate 2000`), at `4d034b0`, and passed.

## Deferred delivery, and checkpoints in pieces

**The checker hid the feature that it was to check.** It keeps a `local` watch on every replica, and a watched follower defers nothing. Five minutes into a run at `063246ec`,
`tessera_deferred_messages_total` was 0 on all three servers that we asked. Changing the default would have weakened STALL_NOTICE, which needs watches that last through a partition, so `--brief-watches` is an option.
With it, two servers had deferred 9,643 and 4,484 messages since their restart. A resumed watch asks for the edits that it missed, so each replica's deliveries are still compared.
The recorder's poll of `/v1/replicas` empties every batch twice a second, so even that run hardly reaches the age limit of 2 s.

A throwaway script therefore tried both features on five real servers, at `063246ec`, `b90c0117`, `8a9eecc2` and `d46b622f`. It found no wrong answer and no lost edit, and no replica diverged.

| trial | times | what was required |
| --- | ---: | --- |
| The sequencer of an unwatched board confirms 2 to 61 edits. After 0 to 2.1 s a follower gets a default or `atLeast` read, a cut, a `local` watch, a request for history or its replicas, a resend, or an edit that tests the last value. | 4,097, with 214,485 deferred messages | The answer shows every edit, and has the hash that others showed at that `seq`. In 15 polls `/v1/replicas` was still behind, which it may be, and we asked again. |
| Servers are killed when one begins a random piece of the checkpoint of a board of 3 to 4 MB. We added a print statement to see the pieces. | 31 kills of all servers and 8 of one. They interrupted 50 checkpoints. | Each replica has exactly the confirmed state, an open edit applies once when it is resent, and 12 small boards lose nothing. |

kill -9 leaves the page cache, so only the simulator has tried a loss of power between two pieces.
