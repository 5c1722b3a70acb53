# Orders in batches, and why an edit's cost has no large part left

**Decision:** Orders keep their groups' streams. Sending the short ones in batches was built whole, gains 2 to 3%, and is kept as [a patch](patches/orders-in-batches.diff) to `82ae4689`. The compiler's limits, the prefetching, `RateReporter` and `PortSteering` stay.
**The aim was 130 µs of the servers' CPU for an edit, and it was missed:** three trims take about 1 µs off it, by the profile. **Status:** holds.

## The problem

Nine servers fill a 32-core machine at 120,000 to 140,000 edits a second, with [163 to 200 µs for each](cost-of-an-edit.md). We had blamed ordering, links and the log, which each replica pays for each entry, and guessed that they wait for memory.

## Where the time goes

This is a profile of nine servers at 103,000 edits a second, on an AMD host that withheld 1% of the time. It has the patch. An edit makes about 4.6 applications and 0.85 datagrams. The last column is an estimate for this design with perfect code.

| µs an edit | measured | least |
| --- | ---: | ---: |
| applying: the plan, outcomes, steps of moves, history and watchers, with their prefetching | 36 | 15 |
| checkpoints | 5 | 2 |
| admission, answers, and coordinating moves | 20 | 6 |
| ordering, acknowledgements and appends | 27 | 10 |
| datagrams: the kernel (11), the cipher (4) and the links | 19 | 6 |
| the lanes' loop, timers and the log's flush | 10 | 3 |
| gateway | 39 | 22 |
| archive: Zstandard (6.5), the kernel's writes (4.2), and copying | 16 | 5 |
| the log's threads, of which filling segments with zeros took 6.8 | 17 | 5 |
| compiler and collector | 9 | 2 |
| all | 199 | 76 |

No method of the lanes takes more than 2 µs outside the kernel, except copying bytes (3.3) and calls through interfaces (2.2). Moves are 5% of the edits, and 28% of the lanes' time.

## The method

Equal runs of nine servers gave from 106,000 to 136,000 edits a second, so they cannot show a gain of a few percent. Servers of one cluster with different options cannot either, because one had three times another's clients.
So the variants ran the *same simulation* side by side: the rig of `EditCosts`, with five servers, 5,000 boards of 100 calls, 30,000 edits a second and turns of 2 ms. Each had a JVM, they changed cores every 0.3 s, and only the CPU time of the servers' turns counted.
Two equal JVMs differ by 1 to 5%. The rig has no kernel and no gateway, and its five lanes share their code in the cache, so it flatters short turns.

| variant | µs an edit | the old code beside it | kept |
| --- | --- | --- | --- |
| orders in batches | 65.7 · 69.9 · 61.2 | 68.9 · 66.7 · 65.7 · 62.1 | no |
| the same, with moves alone | 264 | 271 · 274 | |
| and **three trims** (below) | 61.9 · 61.1 | 65.7 · 62.1 | the trims |
| no prefetching | 63.6 · 65.5 | 59.2 · 59.6 | no |
| turns of 1 ms; of 5 ms | 65.7; 63.3 | 63.1 · 62.9 | |
| deliveries are deferred for 8 s, in batches of 12 KiB | 62.7 | 63.1 · 62.9 | no |
| loops are not unrolled, split or polled | 64.3 | 62.3 · 63.5 | no |
| allocation prefetches around the cache | 65.3 | 62.3 · 63.5 | no |
| the JVM's own inlining | 69.1; 58.2 | 69.7; 63.0 · 59.9 | no |
| the JVM's own trap limits | 67.1 | 69.7 | no |
| both of those | 63.7; 56.8 · 57.2 | 69.7; 63.0 · 59.9 | no |
| trap limits of 0, as on one core | 76.5 | 69.7 | |

**Our guess was wrong.** Batches that are two and a half times as large gain nothing, whether of turns or of deliveries. We infer that the misses which batching can share are shared already, and that the rest is instructions, spread over hundreds of methods.
A second path from the socket to the disk would therefore save a part of 27 µs, for a second copy of the rules, and we did not build it.

## Orders in batches

An order takes its group's stream: a peer, an outlet and a channel that are not in the cache, two polls, a frame, and an entry in the link's table of streams. A lazy follower's report overtakes its order, so the follower sees a gap for a moment.
With the patch, an order of up to three small entries joins the `ProgressBatcher`, with its report behind it. In the profiles, the links and the arriving messages fell from 20.9% to 19.1% of the lanes. The times above are within the noise, and agree with that.

We [had rejected this](fewer-visits.md#not-built), because all groups would have one share of a congested link. So the batch counts its waiting groups once in each round, and gets a share for each. Reports still go first, and only they are urgent.
A batch may overtake an earlier one after a loss. The hold-back queue handles that. No order overtakes a bulky message, since the follower would fetch that again.

**It passed 600 fresh seeds, but failed one test:** `CollapseTest.aFleetThatIsSaturatedEverywhereKeepsItsGoodput` wants a p99 under 2,500 ms for quiet boards in the last 4 s of a surge, and over 5,900 edits a second.
That window is chaotic, and without the patch the test fails on other seeds:

| p99 in ms; edits a second | seed 7, the test's | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- |
| `946b5ec5` | 779; 6,007 | 3,291; 6,635 | 1,669; 5,784 | 1,701; 6,143 |
| `cc4bcc99` | 1,910; 6,710 | 4,041; 7,023 | 2,977; 6,459 | 3,983; 6,625 |
| that with the patch | 4,376; 6,294 | 6,107; 6,326 | 1,365; 7,003 | 3,544; 7,184 |

So four seeds show neither harm nor its absence for saturated one-core servers, and so small a gain does not pay for that doubt and a second route.

**The trims** were timed only together, and their gain is within the noise. A number is read and written without a loop. A ledger holds its own pin, which was 0.9 of the 1.2 µs that the log's survey took. An edit reads the members' clocks once instead of twice.

## The compiler's own limits

They gain 7% in the simulation, and nothing clear on nine servers: 194 and 181 µs, against 205 and 166. They double the compiling. Five servers on five cores, with a trained cache, were then paused and killed under load, in turn with each setting:

| | longest wait in the pause, ms | in the kill | methods discarded |
| --- | --- | --- | --- |
| the launcher's limits | 782 · 1,048 · 954 | 540 · 528 · 725 | 214 · 196 · 199 |
| the JVM's own, but one trap for each bytecode | 778 · 733 · **2,998** | 405 · 350 · 1,245 | 374 · 327 · 488 |

The machine was busy, so the third run may have had bad luck. But a failover matters more than an uncertain 7%.

## What stays

- **The prefetching** saves 8% of the lanes, as [an earlier trial](cost-of-an-edit.md#each-change-by-itself) had found.
- **`RateReporter`** is not there for CPU. It takes the p99 of busy boards [from 165 to 45 ms](placement-by-load.md#figures) where two heavy ones share a server.
- **`PortSteering`** saves no CPU. Two clusters of three servers with two lanes ran side by side at 1,800 edits a second, twice. With it an edit took 954 and 918 µs, and without it 932 and 903. But the median wait was 4.04 and 4.36 ms, against 4.41 and 4.50. We did not try a saturated server, where a datagram that is handed over waits for a longer turn.

## The counts of `EditCostsTest`

Its figures had risen by 21% in syncs and 16% in bytes when its rig got front logs and jumbo frames. The rig is the whole cause: on the former one, the code of a later day took 542 syncs in 1,000 edits against 539, and 27.4 KB against 26.6.
A front log writes more often than a resting log, and the simulated disk copies each of its writes.
Commit `84bbc2325` has since added 4% to an edit's datagrams there, and 9% to a move's. It lets tokens return to busy servers, which we suspect but did not confirm.

## What is left

These are estimates from the profile.

- **Fewer datagrams near saturation** would save 5 to 8 µs. One costs the lanes 22 µs, and a lane sends one to each of about ten others in every turn. The cipher takes 1.1 µs for a datagram in a loop, and 5 in a server, whose code for it is cold.
- **No merge of the archive** would save 7 µs and about half of its writes. A buffer that writes a part of the streams at a time would make runs about seven times as long in the same memory. Putting merges off while a server is busy only moves the work.
- **Cheaper write barriers.** The parallel collector took 62.0 µs beside 69.3 for G1 under an allocation profiler, but it cannot collect the old generation without a long pause.
- **Prefetching for admission** would save about 2 µs.
