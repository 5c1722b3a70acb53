# Sending at once only what someone is waiting for

**Decision:** a message that nobody is waiting for goes with the next datagram, or after 50 ms, and a busy sequencer asks only a bare majority to log a new entry. **Commit:** "group: send new entries to a bare majority at once, and to the other members in batches". **Status:** still holds.

## The problem

On 99 one-core machines at Harborline's load, a server sent 10 to 11 datagrams for each edit and was 98% busy. The protocol thread had
under a fifth of the core. The rest went to packets, syncs and wake-ups. Each follower got an order and a notice that the entry was safe,
and sent back an acknowledgement. The link then acknowledged the last of these after 4 ms, in a datagram of its own.

## The two designs

Both use one mechanism, `Channel.wakeLazily`, and both let the link's acks wait for 50 ms.

- **(a) All members at once.** Orders and their acknowledgements stay prompt. The notice that an entry is safe is lazy, unless the member
  has a sender, a reader or a watcher waiting. This is the commit "link, group: piggyback acks and notices that nobody is waiting for".
- **(b) A majority at once.** In addition, the members beyond a bare majority get an entry only when it is safe, lazily, in the same
  datagram as the notice. All are asked if the majority is late. This is the next commit, which replaced (a).

The figures are from `./tessera simulate starved --servers 30 --pipelined`, over 4 s after 3 s of warming up, with seed 1. We added counters, loss, pauses and
watchers on random members to the scene for this. Nine boards in ten had one watcher, and each busy board had five. Latencies are in ms, for edits of one board.
The costs were halved (`--cost 0.5`) except in the last row, so that the busiest server was not saturated by any of the three.

| scene | figure | before | (a) | (b) |
| --- | --- | --- | --- | --- |
| calm, no watchers | datagrams for each edit | 15.2 | 8.6 | 5.7 |
| | p50 / p99 / longest | 2.4 / 4.1 / 8 | 2.2 / 3.7 / 7 | 2.2 / 7.1 / 12 |
| calm, watchers | datagrams for each edit | 15.3 | 9.5 | 6.5 |
| | p50 / p99 / longest | 2.6 / 5.5 / 10 | 2.3 / 5.0 / 8 | 2.4 / 7.5 / 12 |
| | watchers' p50 / p99 | 3.1 / 8.5 | 2.8 / 7.7 | 2.8 / 9.5 |
| 1% loss, watchers | datagrams for each edit | 15.7 | 12.0 | 8.1 |
| | p50 / p99 / longest | 2.6 / 5.6 / 9 | 2.4 / 5.4 / 9 | 2.5 / 8.4 / 12 |
| a server pauses for 150 ms each second | p50 / p99 / longest, where it is not the sequencer | 2.4 / 3.9 / 7 | 2.2 / 3.5 / 212 | 2.2 / 7.5 / 15 |
| one edit a second for each server | p50 / p99 | 1.9 / 2.5 | 1.8 / 2.4 | 1.9 / 2.5 |
| | watchers' p50 / p99 | 2.0 / 6.4 | 2.0 / 6.2 | 2.0 / 6.3 |
| calm, watchers, full costs | share of the core in use | 87% | 78% | 67% |
| | p50 / p99 / longest | 6.3 / 1,853 / 2,005 | 5.1 / 3,139 / 4,056 | 4.8 / 29 / 36 |

Seed 2 gave (b) 5.6, 6.6 and 8.3 datagrams, and the same p99 within 0.3 ms. The two long waits under pauses, 212 ms for (a) and 70 ms for (b) with seed 2,
came in runs in which a pause led to a view change.

We kept (b). With time to spare, (a) has the better tail by 2 to 4 ms, because a spare follower hides a slow sync. But the machines have no time to
spare, and at their real costs only (b) kept the busiest server from collapsing. With watchers on followers it still misses the target of 6 datagrams:
each such watcher costs one prompt datagram for each edit, and a watcher on the sequencer costs none.

## The rules that make (b) work

- **A follower acknowledges promptly only what the sequencer has not called safe.** The order therefore needs no flag. We first planned to let
  unsafe entries ride to the other members on any datagram, but those members would then have answered promptly for nothing.
- **A member says how far it wants prompt notices,** as a position in its progress reports. Positions only grow, so the reports may still arrive in any order.
  A watched replica asks for 256 entries beyond its log, and a read for the position that it awaits.
- **The sequencer does not report a position that it has withheld.** Otherwise `GapRepair` would fetch the entry.
- **The hedge waits for the 95th percentile of the server's own waits.** A fixed 12 ms gave the same figures in the calm. But on an overloaded fleet it would
  hedge every entry, and a late server must not be sent more.
- **A quiet server saves nothing.** Without this rule, the p99 of a lone edit rose from 2.5 to 6.7 ms.
- **A link that has lost a datagram recently asks for acks within 4 ms,** for the datagrams that someone is waiting for. So does a new link.
  The price is that the first lost tail on a clean link is repaired after about 52 ms instead of 7. The hedge covers that for orders and their acknowledgements, but not for forwarded requests.
- **A lazy message leaves within 75 ms of the last heartbeat.** Without this rule, lazy followers of a board with 43 edits a second often lost the shorter timeout for
  punctual neighbours. The failover of five replicas then took 256 ms on average and 362 at worst, against 200 and 207 before, and 190 and 207 with the rule.
  It was added after the table was measured, and costs 0.1 datagrams for each edit.
- **A lazy batch stays in memory until it is sent,** even for a slow member or when memory is short. The first version dropped it on delivery, so such a member
  had to fetch every entry. `StateTransferTest.aDistantJoinerCatchesUpThoughALongTailGrowsWhileItsSnapshotIsOnItsWay` showed this as one snapshot after another.
  The batch was at first bounded only by its 128 entries, so large messages were also kept for a member with a narrow link, and `SlowServerTest.nothingIsKeptInMemoryForIt`
  found 133,980 bytes on seed 56. A message over 1 KiB is never sent lazily, so nothing is now kept for a slow member that still waits for one. The test passes on seeds 1 to 200.
  A review found that a member that had missed one such message could go on fetching every later entry for seconds, because only what it had been sent was counted. What it has synced now counts too.

## Wrong guesses

We expected the bound of 50 ms to matter. With 75 and 100 ms the count fell only from 6.4 to 6.2 and 6.1, because heartbeats take the place of the lazy datagrams,
and four fifths of all datagrams are prompt ones. A longer bound would also have made busy neighbours' heartbeats less punctual, and so failover slower.

## Scenarios whose setup changed

Three scenarios assumed that every follower is level with a busy sequencer. None of their assertions changed.

- `DivergenceTest` waits 50 ms longer before it corrupts a replica, so that the sequencer's last hash has arrived.
- `RestartTest` flips bits until one has cost half of the edits that the undamaged disk replays. It used to compare with the whole board, and so took a lazy
  member's short replay for damage.
- `FleetScenario.awaitRoster` looks after every event, for 60 s, instead of every 100 ms for 120 s. Its polls had been in step with the edits, and always fell between two batches.

## What a review found

A reading of the lazy paths found no wrong answer, lost edit or stall. Every lazy message has a deadline on its link, a pass of the token discloses all earlier entries,
and a read's own request flushes what it waits for. Failover was simulated with three and five replicas, steady and random arrivals, and 12 seeds each.
The longest took 388 ms, against 395 ms before this change and the new failure detector.

The three changed setups are right. `RestartTest` now demands at least as much damage, and `DivergenceTest` only waits for a state that it had assumed.
`awaitRoster` has half the time. It accepts a board that is level for an instant, but so did its polls.
