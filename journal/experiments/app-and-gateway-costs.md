# Trimming what the berth plan and the gateway cost an edit

The frames and writes that this entry left to Netty now bypass it: see [gateway-path.md](gateway-path.md).

**Decision:** The berth plan's fast path now also serves held parts and boards that have holds, and an edit crosses the gateway without
creating a lambda. We rewrote neither. An edit allocates 12% less, and saves about 3 µs of the protocol thread's 107, which did not show in
that thread's total. **Commit:** `53b16e9`, then `e59acbe`. **Status:** still holds. The targets were missed by far.

**The problem.** An early estimate had the application falling from 33 µs an edit to 11, and the gateway's own code from 41 to 12. It assumed
that object graphs and closures were the cost. The plan was [already flat](berth-plan-speed.md), and a profile showed no large item in either.

## What changed

- **A busy board nearly always has a hold,** because one part in ten belongs to a move. So the busiest boards never took the fast path, and
  the benchmark, whose holds end at once, did not show it. A `SingleCallEdit` is now checked first and committed later, and in between its
  footprint is compared with the holds by the same code as a draft's.
- The plan lost some garbage: the hash's buffer, boxed numbers, iterators, and the names that were made only to be compared.
- **A WebSocket request is a `SubmittedRequest`,** in place of the lambdas of each step, which are [slow to create](collector.md#what-the-compiler-options-cost) on a server.
  An edit's answer is covered by its request's charge until the event loop has it, so the protocol thread touches none of the connection's accounts.
- `JsonWriter` writes numbers and hashes without making strings.

## What it bought

Nine unpinned servers on a quiet 32-core machine, at 75,000 edits/s, with async-profiler attached; two alternating runs of 16 s each, of `af3bc34`
and of that commit with only these two changes. The bytes before are from an earlier run of the same servers' code.

| per edit, over all servers | before | after |
| --- | ---: | ---: |
| bytes allocated: protocol, worker and gateway threads | 20,553; 5,660; 2,821 | 19,012; 4,516; 2,102 |
| the berth plan on the protocol thread, µs | about 13.6 | 1.8 less |
| the gateway's code on the protocol thread, µs | about 2.1 | 1.2 less |
| the protocol thread in all, µs | 107 · 108 | 108 · 107 |
| the gateway's threads, user + system µs | 30 + 35 · 29 + 34 | 27 + 33 · 28 + 34 |
| all threads, µs | 247 · 237 | 232 · 236 |
| pauses of the collector, a second and server | 1.9 · 1.9 | 1.7 · 1.7 |
| quiet boards' p99, ms | 846 · 384 | 565 · 298 |

Only the allocation and the profile's shares are beyond the noise. The protocol threads were 90% busy in all four runs. We presume that they spent what
they saved on smaller batches, since datagrams and syncs per edit rose slightly. The live heap did not change: a board takes 31 kB.

## What is left, and what we left out

**The plan's `apply`** still costs 17 µs an edit, over 4.4 replicas: 5.0 to check, 4.9 to commit, 3.2 to parse, 3.1 to prefetch and 0.6 for holds.
Checkpoints add about a tenth, mostly because each is restored once to compute its digest.

**The gateway** costs 59 µs, of which 24 are TCP writes, nearly all in the kernel, and 5 are its naps. An edit causes one write for its answer and, by our
arithmetic, 0.7 to 1 for its watchers. Only a longer delay of events would lower that. JSON in both directions is about 5 µs.

| option | outcome |
| --- | --- |
| Prefetch less of a plan, or nothing | No faster in a microbenchmark on a shared machine; nothing at all was clearly slower. |
| Recognise a request's field names without making strings | Built, and dropped: the lookup took the same share of a profile as the strings had. |
| A third parser, for single amendments | Not built. All parsing of operations is under 2% of an edit's cost. |
| Keep each call's window in the timelines | Not built. We estimated a gain of 1% for a tenth more memory. |
| Decode frames ourselves, and write to plaintext sockets past Netty | Not built. We estimated 2%, for a second path through code that faces hostile clients. |

## How we know that the plan behaves the same

The old and the new code ran 2,064,000 random edits and holds side by side, one in 30 with a spoilt byte, and some on boards that were nearly full of calls or of bytes.
Every hash, every sampled snapshot, and the text of every rejection and error was equal. That included 1,717 rejections for room that a hold had reserved.
