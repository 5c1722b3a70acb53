# Letting each message of a stable view visit only what it needs

**Decision:** The ordering protocol keeps one path, and that path touches fewer objects and runs less often. There is no second, flat representation of a settled group.
**Commit:** `9a6b0c1e`. **Status:** still holds.

## The problem

At 75,000 edits a second on nine servers, the packages `order`, `peer`, `replica`, `schedule`, `membership` and `store` took 33 µs of their own for each edit, summed over its 4.4 replicas.
The profile was flat, and its top entries were one-line getters that were the first to touch an object. Every order and every notice ran a whole step, which visited each component of the replica, though most had nothing to do.

## What changed

- **One table.** Twelve numbers for each member lived in six arrays of six objects. They are now the columns of one array in `ViewMembers`, named by `Cursor`.
- **Idle parts do not exist.** `Sequencer` with its `ThriftyQuorum`, `HoldBackQueue`, `GapRepair`, `ReadIndexRounds` and `SpilledEntries` are null until they are needed. Small messages no longer enter the hold-back queue.
- **No step for an order.** A follower logs an entry that arrives in order and asks for its sync. It takes a step only when something is safe, is missing, or has changed the token.
  A sequencer orders an offer as it arrives, and its own messages straight from `PendingMulticasts`.
- **Fewer objects on the way.** The replica extends `StepTrigger`, and `GroupLog` extends `RingBuffer` and holds its two positions itself. A stable replica reaches `OrderedMulticast` without `WorkingPhase`.

## The numbers

Nine servers and the generator shared one 32-core machine, unpinned, at 75,000 edits a second with the profiler on. The commit and its parent ran alternately, twice each.
**The newer build also had the two changes under "What failed", and the code was not timed again without them.** In single profiles on a busy machine, scaled by the rest of the thread,
the six packages took 32 µs before, 25 with this commit, and 24 with fewer acknowledgements. We therefore expect 21 to 23 µs where the table has 20.

| µs for each edit | before | after |
| --- | --- | --- |
| the six packages' own time | 33 | 20 |
| of which `order`; `store`; `replica`; `schedule`; `membership`; `peer` | 12.4; 6.9; 5.8; 2.8; 1.2; 3.8 | 6.8; 3.0; 3.9; 1.4; 0; 4.9 |
| protocol thread, in the profile | 101 | 88 |
| protocol thread, by the kernel's count | 106, 105 | 100, 96 |
| G1's refinement threads | 7.1 | 3.6 |
| all threads | 248, 236 | 232, 223 |
| quiet boards' p50 / p99, ms | 90 / 4,045 and 28 / 459 | 14 / 168 and 11 / 100 |

The host was short of processors during both runs of the old code, and the first of them had 338 view changes, so the last row overstates the gain. Earlier runs of nearly the same old code on a quiet host gave a p99 of 95 to 117 ms,
and the same 101 µs and the same split by package. The kernel's count falls by less than the profile. Part of the saving goes into shorter turns, which means more datagrams (1.1 for each edit against 0.9) and more syncs.

On 24 simulated one-core servers (`./tessera simulate starved --pipelined --servers 24 --seconds 10`), a server sends 988 and 957 datagrams a second in the two halves of the run, against 990 and 959 before.
When the busiest board's sequencer loses power, the busy boards' p99 is 201 ms against 200, and the longest wait is 409 ms against 419.

Four planted bugs cover the rules that moved: `ack-end-of-log`, `take-reference-for-own`, `snapshot-forgets-pass` and `order-late-offer`. They were first caught on seeds 3, 5, 67 and 518.
The last one needs a token that leaves and returns while an offer is in flight, and a search of 800 seeds on an earlier commit missed it.

## What failed

**Not acknowledging entries that are already safe** (`e3c5673c`, removed in `31f4eac2`). A lazy follower acknowledged once in 16 entries, and the sequencer released an entry when it had sent it. That saved a quarter of all visits
and 1% of the datagrams, and passed 1,400 random seeds. But `ThriftyOrderingTest.lazyFollowersNoticeTheirSequencersPauseAsSoonAsTheOthers` then failed on 6 of 60 seeds, with failovers of 315 to 360 ms where 260 are allowed.
The lazy acknowledgements had also been carrying the follower's heartbeats on time. Without them, we believe, the sequencer probes the follower, and a probe costs the sequencer its shorter failure timeout there.
Sending the link's own acks within 75 ms of the last heartbeat cured all of 90 seeds, but took 0.7% more datagrams than the old code. One-core servers must not pay, and the gain was about 1 µs, so the change went out.

**A ring buffer that keeps its last item in a field** (`d52f9d7c`, removed in `26e90629`). We took the 1.1 µs in `RingBuffer.addLast` for the miss on its array. It was still 1.1 µs without the array, against 1.0 in the old code.
The cost is probably G1's write barrier, since the store makes an old object point to a new one.

## Not built

These figures are estimates from the profile.

- **Leaving the notice that an entry is safe to the next order.** A quiet board takes 2 to 5 edits a second, so the notice would have to wait about 500 ms, and a timer would have to visit the boards on which no order follows.
  That saves under one visit of the 14 that an edit makes, and followers would be ten times as stale.
- **One feed of orders for each neighbour.** It saves a `GroupPeer` and a channel for each follower, about 1.5 µs. But large orders would need to keep their own streams, so that they cannot block other groups, and there would be two routes.
- **One row of primitives for each settled group.** What remains is mostly the first touch of nine objects at each of about 14 visits. Reaching the 8 µs that we had thought possible needs that row, and with it a second copy of the rules.
