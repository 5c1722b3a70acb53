# From the gateway to the board

**Decision:** A request to a board on this server takes one lookup and one object. A turn still admits at most 128 edits, and a move still takes five multicasts. **Commit:** `44f1c104`. **Status:** still holds.

## One lookup

A profile at 75,000 edits/s charged about 5.7 µs of each edit to admission, the resolver and the forwarder. An edit looked its board up in four large tables, and created eight capturing lambdas,
which are [slow to create](../experiments/collector.md#what-the-compiler-options-cost) on a server.

`BoardResolver` now caches a `LocalRoute`, which is the route together with the replica. Any change of the mirror empties the whole cache. We considered removing single entries, but a board that is
[displaced in a new era](directory-eras.md) changes its name without a notification for the old one. The forwarded request is its own timeout and callback, and follows the same rules with or without a `LocalRoute`.
**We did not time this change by itself.** It can gain at most 2% of a server's time, which is less than two runs differ.

## Is the limit on the edits of one turn needed?

We had guessed that it was not, because at 75,000 edits/s a limit of 512 once gave a p99 of 118 ms against 547. We ran `./tessera bench --workload overload`, cut to a surge of 15 s, once for each setting.
The three runs shared one machine of 32 cores and its disk, and none met the limits on latency.

| edits in a turn; in a backlogged turn | confirmed, of the best rate | p99 until a refusal | p99 of modest subjects | p99 back after |
| --- | ---: | ---: | ---: | ---: |
| 128; 32 | 81% of 25,812/s | 774 ms | 1,376 ms | 1 s |
| 512; 128 | 90% of 23,720/s | 1,286 ms | 3,391 ms | 1 s |
| no limit | 64% of 27,760/s | 15,925 ms | 9,306 ms | never |

So the limit is needed. Without it, the excess presumably waits before the fair queue, where nobody can refuse it. We kept 128, because it protected the modest subjects best.
On 12 simulated one-core servers it hardly matters: the scene `surge` confirmed 13,516, 13,513 and 13,513 edits/s, and `power` confirmed its last edit 5.5, 8.6 and 8.9 s after the load stopped.

## Fewer multicasts for a move

A move of two boards takes five multicasts: the ask, the decision, the commit, the decider's receipt of the voter's `seq`, and the release of the voter's entry. The ask, the commit and the release are also calls
to another server, unless the coordinator holds the voter. The receipt and the release cannot go, because the [model](multi-board-model.md) lets a board forget an edit only after them. But no client waits for them.

Commit `459bd80a` let each wait up to a second for its replica's next multicast, so that the two would share their datagrams, syncs and steps. The next commit removed that again.

| | at once | waiting |
| --- | --- | --- |
| datagrams per edit on 24 simulated one-core servers | 5.2 and 5.1 | 5.0 and 4.9 |
| µs per edit on the protocol threads of nine servers, at 37,500 edits/s of which a quarter were moves | 182, 196 | 227, 215 |
| µs per edit on all threads | 334, 360 | 419, 403 |
| p99 of quiet boards, ms | 71, 54 | 957, 366 |

**We expected a gain of 10% at that share of moves, and lost as much.** The gateway was slower in the same runs, so a noisy host may explain a part. The collector's time rose from 17 and 18 µs to 34 and 27,
probably because every replica kept a move's objects long enough to promote them. The change also needed two more timing rules, and two scenarios that expect a prompt release failed with it.
