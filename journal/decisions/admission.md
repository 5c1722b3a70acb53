# One admission queue in the core

**Decision:** One fair queue in the core admits clients' edits. Open edits share a fixed window, and only a lasting excess is refused at once. **Commit:** admission: replace the load heuristics with one fair queue and one batching policy in the core. **Status:** still holds as [simplified](#the-second-version). The sections before that one describe the first version.

## The problem

[The first admission control](../experiments/overload.md) had grown to six classes with their own ideas of "busy", on three threads. It lived in the server, so the
simulator never ran it. Its thresholds, such as a standing queue of 512 edits, suited a server that takes 20,000 edits a second. Nothing
limited one board below 16,384 open edits, so after a power loss a backlogged board buried its server.

## Options

| Option | Verdict |
| --- | --- |
| A fixed limit for the server, or for each subject. | Stalled boards would use it up. |
| A limit for each board that equals its completions in the last 100 ms. | Edits complete in batches, so just after a batch the limit is never below its size, and it cannot shrink. Not built. |
| A limit for each board that grows and shrinks with latency. | **Chosen.** A flood that is spread over a thousand boards evades it, so a server that is late as a whole allows each board only one. |
| Count a board's open edits by their bytes. | Built, and removed. One large edit that waited for a cut-off peer blocked its board, and memory has its own bounds. Bytes count only in the subjects' turns. |
| Refuse on the gateway's threads, as before. | That needs shared state, which the simulator cannot run. A refusal now costs one hand-off more. |
| Stop reading a connection until its requests are answered. | One stalled board would block the connection's other boards, and its pings. So a pause ends after 100 ms, and is added to the connection's [stall bound](long-pauses.md). |

`FollowerThrottle` is gone without a successor, because no run had shown that it helped.

## The numbers

These are from `./tessera simulate starved --pipelined --servers 12 --scene surge --load 2`, one seed each. The load goes from 4,500 to 13,400 edits a second for 15 s, which saturates the busiest servers.

| target, least limit | clients | confirmed a second in the surge | the backlog is gone after |
| --- | --- | ---: | --- |
| 100 ms, 4 | resend everything | 9,600 | it still grew after 20 s |
| 250 ms, 16 | resend everything | 11,100 | 20 s |
| 250 ms, 128 | resend everything | 11,200 | 20 s |
| no limit | resend everything | 12,700 | 5 s |
| 250 ms, 16 | the Java client | 12,300 | 10 s |
| 500 ms, 32 | the Java client | 12,600 | 10 s |
| no limit | the Java client | 12,600 | 5 s |

**We guessed that a tight limit would be best, and it was the worst.** On one core a saturated server spends its time on clients' packets, which arrive whether or not their edits
are admitted. Admitting fewer does not lower the latency there, so the limit falls to its minimum and the refusals cause resends. In this scene the limit therefore only costs throughput, 3% with the real client.
It is there for the cases in which admitted edits are the cost, as in [overload.md](../experiments/overload.md), where having no limit led to 9,263 view changes. We chose 250 ms because it is below the silence
after which a server is suspected.

With a surge of 30 s and another seed, 12,400 edits a second were confirmed throughout, with no suspicion and no view change. The clients kept the excess of 31,000 edits, and working it off took
just over 10 s, so **the target of 10 s for the p99 is narrowly missed**. After 20 servers lost power for 20 s at the full load (`--scene power`), the backlog of 91,000 edits was gone within 45 s of the restart.

The limit for the whole server first used the same 250 ms. A unit test with a flood over a thousand boards then overshot by 8,000 edits, so it uses 50 ms, as the old limiter did.
`./tessera bench --workload overload` has not been run on real processes since this change.

For these runs the cost model charges a refused edit a fifth of an admitted one's time on the protocol thread. It had charged both the same, although refusals then never reached that thread.

## Review

An independent review of the code found no wrong answer, leaked slot or stall. The queue refuses only edits that it never started, and the stamp of an edit without `at` is checked after the queue.
The time for which a WebSocket was not read never resets, so after a minute of it in all, an edit without `at` is refused and the connection is closed.

### The limits of the deleted tests

The first new tests were looser than the ones that they replaced. A second review restored every old limit and case that the new queue meets: less than 100 ms in the queue,
tolerances of 100 edits a second, an advised delay of 290 to 310 ms, 3 s to settle, and the cases of cold code, slow followers, a modest subject and stalled boards.
`OverloadedGatewayTest` again shows that a refusal reaches HTTP and WebSocket clients with `retryAfterMs`. `FlatnessTest` and `LinkGapTest` keep their limits.

The new queue cannot meet the following. The figures are simulated, at a capacity of 10,000 edits a second. Where a test remains, the last column gives its limit.

| case | old limit | measured now | limit now |
| --- | --- | --- | --- |
| A backlog drains after a pause of 2 s, at 90% of capacity. | none refused | 14,848 refused | none refused after a failover of 0.7 s at 20% |
| Edits of 9 KiB compete with small ones **on another board**. | small ones get over 8 times as many | 3.6 times | over 3 times, and over 8 on one board |
| The longest time in the queue, just after overload is recognised. | 250 ms | 992 ms | under 1 s |
| The first refusal at 110% of capacity. | between 5 and 9 s | at 12.9 s | between 5 and 13 s |
| The excess is refused at once, and not after it has queued. | all of it | none, each waits 50 ms | 50 ms |
| Refusals after a surge has ended. | none | 965, of edits sent in the surge | none after 50 ms |
| One stalled board makes the server report overload. | never | the gauge `overloaded` is 1 | not tested |
| Edits that 100 stalled boards hold open while a healthy one is served. | over 12,288 | 3,202, since each is limited | over 2,048 |
| An overloaded server slows down for a straggler. | to half | not at all, the throttle is gone | not tested |
| A refused edit reaches the protocol thread. | never | always | it is never started |

The first two rows are real losses. So is the seventh, if an operator reads the gauge as a statement about the whole server.
The old fixture's bottleneck was the thread that admits, and the new one's is the replicas. An admitted edit therefore waits about 205 ms more for its answer, which the old tests did not model.
The old test that an overloaded subject may still read is not restored, because reads bypass the queue in `NodeService`, which the gateway's fixture replaces.

## The second version

The limits that followed latency, the rule for a late server, the short wait after one refusal, and the pauses in reading a WebSocket are gone. [tuning.md](../../ARCHITECTURE.md#threads-and-load) has the rules that remain.
Rows 1 to 7 of the table above meet their old limits again, and row 10 does for the excess that `OverloadGate` refuses on the gateway's threads. Rows 8 and 9 do not.
In `simulate starved`, the scenes `surge` and `power` confirm as much as before and clear their backlogs as soon, though `power` had 14 suspicions and 38 late views where it had none and 2.

**We guessed that a refusal by the protocol thread was cheap enough.** Without the gate, `--workload overload` confirmed 44% of the best rate, and with it 58%, in runs of different lengths.
With the gate and a generator that holds nothing back it [confirmed 76%](../runs/earlier-measurements.md#on-one-machine-this-work-cost-speed), against 37% with no admission control.

### What made one machine slow

**We guessed that the queue caused the collapse at 75,000 edits a second, and it did not.** The simpler queue alone still had a p99 of 10 to 16 s in four runs.

- The busiest board counted as heavy, so its members passed all their other tokens to the remaining servers, which were already nearly full. A server is now reserved only if that board is at least half of its load.
  After that change two of three runs had a p99 under 300 ms.
- The protocol thread spends 2 to 15% more on an edit than at `6a7a74d`, and is saturated at this rate. A profile showed no single cause. With each server pinned to two cores, and so without its worker thread, the p99 was 7 to 10 s. Unpinned it is 169 to 871 ms, against 52 to 65 at `6a7a74d`.
- Thrifty quorums cost the millisecond at 30,000 a second. Without them the p50 was 5.3 ms instead of 6.3, in one run each. They are kept for the sake of one-core machines.

### Not solved: late answers from a starved server

`./tessera torture` still breaks ANSWER_TIME when a surge confines three servers to a processor that other programs also use: 450 times in 330 s on a machine with a load average over 50.
With that processor to themselves, the first version, the second and the code before either all kept it, in one run each. With two busy loops on it, all three broke it.
Even answers that the gateway gives by itself came seconds late, mostly from a newly started server, and collections paused for up to 0.7 s. A request's timeout started only when the gateway read it, which [is now fixed](../bugs/timeout-starts-late.md).

The gateway threads are short of processor time, and do not waste it on one connection. In three samples of 4 s during such surges, the kernel's `schedstat` showed that none ran for
more than 2% of the time, while the busier ones were runnable but waiting for 25% to 66% of it. Each protocol thread ran for 5% to 8%. Netty already limits each connection to 16 reads in a pass, so we added no limit.
