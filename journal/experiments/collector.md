# Choosing the garbage collector, the heap size and the JIT options

[default-settings.md](default-settings.md) measured these choices again, kept them, and changed how the heap is sized.

**Decision:** Servers run G1 with a young generation of at most 160 MiB. The JIT compiler inlines less than usual and
compiles rare branches in advance, so that a failover does not discard compiled code. **Commit:** `c131c81`, then
`e871dad`. **Status:** still holds. The first section describes the choice of Shenandoah, which the second reverses.
[own-cores.md](own-cores.md) later raised the young generation to 640 MiB, and changed the pinning.

**The problem.** An edit passes through at least two servers and should take under 10 ms at p99. With G1's default
settings, garbage collection paused a loaded server for 42 ms (the median) nearly four times a second.

The figures are from three servers on a virtual machine that was overloaded with other work, which makes
every pause longer. These three ran at the same time: 5,000 boards, 12,000 edits/s, Java 25.

| | protocol's thread, user µs per edit | collector, µs per edit | pauses a second | median, ms | longest, ms | resident, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Parallel, 32 MiB young | 76 | 19 | 4.2 | 16.9 | 86 | 1,218 |
| G1, 64 MiB young | 78 | 8 | 1.8 | 17.7 | 66 | 1,035 |
| generational Shenandoah | 96 | 28 | 1.0 | 0.34 | 8.8 | 2,211 |

We had hoped that a small young generation would keep pauses under 3 ms. Even as the load ended they
took 6 to 20 ms, and in another run Parallel once stopped for 856 ms. ZGC's pauses were as short as
Shenandoah's, but in its one run the protocol's thread cost 194 µs against 111. The runs were minutes apart, so that is weak
evidence; it also has no compressed pointers, and got no huge pages here, as its heap is shared memory.

**We first chose Shenandoah**, and paid about a quarter more on the protocol's thread for it. Where throughput
mattered more than the slowest edits, `TESSERA_JAVA_OPTS="-XX:+UseG1GC -Xmn64m -XX:MaxTenuringThreshold=1"`
was cheaper. Older JDKs, Oracle's (which lacks Shenandoah) and one-core machines kept the JVM's own choice.

**The heap** may grow to 4 GiB, and Shenandoah filled it all before collecting: 4,351 MiB resident for 354
live. `ShenandoahMaxYoungPercentage` changed nothing. `SoftMaxHeapSize` worked, but the JVM will not start
if someone's `-Xmx` is below it. So a collection started when 40% of the heap was in use, or after 20 s:
2,185 MiB resident for 357 live. A server whose live data neared 40% of the heap would have collected all the time,
and needed a larger `-Xmx`.

Huge pages and compact headers are on where they exist. We did not measure them apart. Huge pages were later [turned off for servers that share their cores](../bugs/late-answers-in-a-surge.md).

**The compiler.** On one core, at 190 edits/s, it took 40% of a server's CPU from the 25th second to the
45th. Microseconds per edit, from the 10th second on:

| | 1,500 edits/s: compiler | protocol's thread, user | 12,000 edits/s: compiler | protocol's thread, user |
| --- | --- | --- | --- | --- |
| default | 266 | 273 | 19 | 97 |
| less inlining | 123 | 265 | 9 | 101 |
| first tier only | 5 | 478 | | |

So machines of one or two cores were set to inline less. An ahead-of-time cache and a warm-up at start were not tried.

## And back to G1

On a quiet machine, nine servers at 50,000 edits/s, the choice did not stand. With the data in memory, so that the
disk hid nothing, one run each:

| | quiet boards' p99, ms | p99.9 | protocol's thread, user µs per edit | collector, µs per edit | that thread busy |
| --- | --- | --- | --- | --- | --- |
| generational Shenandoah | 10.6 | 21.9 | 141 | 28 | 87% |
| Parallel, 200 MiB young | 10.7 | 17.1 | 109 | 5 | 71% |

The barriers take the slack that the one protocol thread needs, and that costs as much as the pauses did. ZGC was
worse still (p99 1,008 ms in its one run, on disk). G1 with a 100 MiB young generation cost the same as Parallel,
and has no full collections, so it is the default, with at most 160 MiB young. Shenandoah was the default from
`d0e9de5` until `c131c81`.

We then guessed that a large young generation would make pauses rare without making them longer. They became rare,
five seconds apart, and took 15 to 35 ms in place of 7.

Less inlining is now on everywhere: it halved the compiler's work during a failover. Turning off uncommon traps, so
that a failover throws no code away, showed no gain that we could tell from the noise.

## A failover is mostly the compiler

When a server was paused at 50,000 edits/s, the others' compilers took a core each for two seconds, and their protocol threads got
*less* processor than before, and ran worse code. Only a fifth of what those did was the failover itself. A hot board's planners each send
their edits one after another, so its backlog shrinks only once an edit takes under 50 ms again.

Nine servers on a quiet machine, one run each; the options were the generator's too:

| | longest wait, ms | median in the fault's first second | in its second | CPU an edit, µs |
| --- | ---: | ---: | ---: | ---: |
| as it was | 2,834 | 198 | 161 | 305 |
| three compiler threads, at low priority | 1,188 | 76 | 13 | 287 |
| no uncommon traps (**kept**) | 1,008 | 37 | 8 | 271 |
| both | 1,090 | 41 | 8 | 278 |

So our earlier finding of no gain was noise. The first row was the first run on its machine, which is often the worst; but another run as it was gave
2,212 ms. Low priority needs an option that warns unless the server is root, and would starve the compiler on one core.
One-core machines [later got the low priority after all](../runs/one-core-recovery.md), and a saturated one does starve its compiler.

**A smaller young generation is a trap.** With 64 MiB and eight threads, pauses fell from 8.8 to 5.5 ms at 50,000 edits/s, and the p99 from
15.5 to 13.6. But a backlog then outlives a collection: at 100,000/s pauses took 23 ms, five times a second, and the p99 was 14 s, and a paused
server made edits wait 5.8 s. Both of those also had cards of 128 bytes, and a noisier host. Most of a calm pause is scanning the 16,000 cards that replicas have dirtied.

**A larger one may be better**, since pauses that take under 1% of the time do not show in a p99. With 512 MiB and eight threads, one run of 14 s each,
the p99 was 9.5 ms against 11.1 and 16.9 at 30,000 edits/s, and 13.7 against 15.8 at 50,000. It is not the default yet: memory over five minutes was not measured.

## What the compiler options cost

With `-XX:PerMethodTrapLimit=0` the compiler does not inline `Unsafe.allocateInstance`, so creating a capturing lambda is a call into the JVM.
We hoped to drop the option. These are nine unpinned servers on 32 cores, after 22 s of warm-up. The calm figures are single runs of 10 s at 75,000 edits/s.
The pauses are runs of `--workload pause`, cut to 11 s, on another machine. A star marks a run whose host was badly short of processors.

| | protocol thread, user µs per edit | calm p50 and p99, ms | longest wait when a server pauses, s |
| --- | ---: | --- | --- |
| the launcher's options (**kept**) | 101 | 21, 177 | 1.9 · 10.2\* |
| the JVM's own trap limits | 88 | 11, 73 | 4.5 · 8.5\* |
| trap limits of 1 | 86 | 10, 292 | over 10\* |
| the JVM's own inlining | not run | not run | 1.9 |
| the JVM's own trap limits and inlining | 80 | 10, 73 | never caught up, in two runs, one of them\* |

**The options cost a fifth of the protocol thread, and they stay,** because without them a failover took twice as long or did not end within the run.
No run met the target of 1 s. An operator who prefers calm speed can set `TESSERA_JAVA_OPTS="-XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4"`.
Instead we removed five capturing lambdas, which were a third of those that the protocol thread created. No gain showed: the thread then took 99, 100 and 102 µs, while `6a7a74d` took 89, 86 and 88 [side by side](../runs/earlier-measurements.md#on-one-machine-this-work-cost-speed).

**Two pinned cores are worse than none.** With the JVM's own trap limits, the p50 and p99 were 24 and 74 ms at 75,000/s against 11 and 73 unpinned, and 6.4 and 24 ms at 30,000/s against 6.0 and 17.
A server on two cores uses no worker or sender thread, and `BatchingPolicy` sees full processors and delays its datagrams. So `./tessera bench` now pins only
if each server gets three cores. Whether three are better than none is not known: nine such servers left the generator too few.
Ignoring the processors' load on two cores, with the JVM's own options, gave a p50 of 4.9 ms at 30,000/s but a p99 of 421 ms at 75,000/s, so we left the policy alone.
One run without thrifty quorums, on a noisy host, showed no gain (a p50 of 6.8 ms against 6.0).
