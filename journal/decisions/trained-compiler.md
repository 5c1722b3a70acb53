# A compiler that is trained on failures

**Decision:** On Java 25, `tessera prepare` records a server through load and failures, and later servers start from that record with trap limits of 1. Without a cache that loads, the limits stay 0. **Status:** still holds.

## The problem

The JVM compiles a branch that was never taken as a trap, which throws the code away. A failover takes hundreds of such branches, so [we had turned traps off](../experiments/collector.md#what-the-compiler-options-cost).
That cost the lanes 4 to 20%, by the run. And a server's first half minute of load ran on cold code, with a p99 of up to 400 ms.
Java 25 can store the profiles of methods in an ahead-of-time cache. A prototype recorded one server of a benchmark in which a peer was paused, and took saturated lanes from 120 to 103 µs an edit.

## The design

`Training` runs four servers with 300 boards, and goes from step to step by the count of confirmed edits, so that a slow machine records the same. A peer is paused, another is killed and catches up, and the recorded server is paused and then stopped in order.
It took 37 s on five busy cores, and 125 s on two. With a limit of 1, a path that the training missed costs its method one recompilation. TLS, users' apps and pinned lanes are such paths.

- **A trial run of the JVM decides whether the cache is used.** The JVM drops an unsuitable cache without a word, and limits of 1 without it had made a failover take over 10 s. The trial adds 0.1 s to a start.
- **A checkout trains at its first build,** and afterwards only for `prepare` and `bench`. A rebuild after an edit takes no longer than before, and a server's start never waits for a training.
- **A server never trains in the background.** Four more JVMs would spoil just the first minute that the cache is meant to mend.
- **A release carries no cache,** since it suits only one build of Java and takes 75 MB.
- **One-core servers keep the class archive and limits of 0.** Their compiler is starved in a failover, so discarded code would stay away for long. We did not measure that.

## Nine servers

These had a quiet 32-core machine, a front log, 10,000 boards and 50,000 edits a second, in the order of the rows. One was paused for 3 s, and later another was killed.

| | worst p99 of the even seconds among the first ten, ms | lanes, user µs an edit | longest wait in the pause, ms | in the kill |
| --- | ---: | ---: | ---: | ---: |
| untrained | 418 | 161 | 1,090 | 565 |
| trained, while the host withheld 151 s | 119 | 167 | 1,081 | 643 |
| trained, with a heap that was touched beforehand | 76 | 159 | 856 | 553 |
| untrained | 258 | 166 | 1,163 | 496 |

**The clear gain is the first seconds of load, and failovers are about as quick as before.** The lanes' gain is within the noise here, where they also poll and wait for memory. The prototype's 15% did not repeat.
Only one trained run had a calm host, and it differs in its heap too.

## Options side by side

Five servers of one cluster on a busy machine each had other options, and the same work: 9,000 edits a second on boards with five replicas. The figures are hundredths of a second of user time in 20 s, after 70 s of load.

| | lanes | optimising compiler |
| --- | ---: | ---: |
| untrained | 724 | 22 |
| **trained** | 688 | 28 |
| trained, with the JVM's own inlining | 677 | 49 |
| trained, with trap limits of 0 | 747 | 26 |
| trained, without the JVM's delay before it profiles again | 683 | 20 |

So the limits gain 5 to 8%, and the cache alone nothing once a server is warm. The JVM's own inlining adds under 2% for twice the compiling, and stays off.
Without a cache it kept the eight shared cores of nine servers full for over a minute.

In a pause, a trained server discarded 28 to 42 compiled methods and an untrained one 14 to 49. In a kill it was up to 18 against 12.
The training has no wiped disk. In one run each, that discarded 38 to 40 methods against 43 to 55, and the longest wait was 901 ms against 1,044.
