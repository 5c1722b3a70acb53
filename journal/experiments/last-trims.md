# The last trims of an edit's cost, and the JVM's options once more

**Decision:** An edit makes 1.6 KB less garbage, which is a tenth of the lanes'. The compiler still inlines less than the JVM would.
**The aim was a tenth of the CPU, and it was missed:** we estimate that the trims save 1 to 2% of a lane's time, which is within the noise. **Status:** holds.

## The problem

Nine servers and their generator [fill 32 cores](the-peak-on-one-machine.md) at about 140,000 edits a second. We suspected that the feed, past states, search, stage timing, quotas and shedding had put work on the path of an edit, or scans of all boards into single turns.

**That guess was wrong.** In a profile of three real servers with 6,000 boards, the stage timing took 0.4% of the CPU, and the other features less. No periodic scan took more than about 1 ms of a lane in a second; that was the reading of the metrics.
The largest costs were the kernel's `send` to clients (8%) and its syncs (5%). No method of ours had 1%. The checks of the log's files took 3.5%.
Those servers shared a very busy machine and carried only 8,000 edits a second, so fixed costs and cache misses weigh more there than at the peak. The machine had no instruction counters.

## The trims

One thread ran nine simulated servers with 6,000 boards, the peak's rosters and mix, and 36,000 edits a second. The bytes are from async-profiler, before and after.

| change | bytes an edit |
| --- | ---: |
| The table of outcomes finds an edit's client without making a name for it. | 496 |
| A progress report is written without making its record. | 401 |
| A short subject or client is decoded without a `Decoder`. | 291 |
| A lane's boards encode their messages in one shared buffer. | 279 |
| A move's outcome is hashed without a stream. | 76 |
| Four codecs keep the array of their kinds, and a move's parts are sorted without a stream. | 37 |
| **All, by the threads' own counters** | **1,600** |

`TimeoutQueue` now remembers 16 recent slots instead of one, since edits and the steps of moves take turns. Finding a slot fell from 0.55 to 0.33% of that profile. The names of a request's fields are interned, which was not timed.

On a quiet machine the same simulation took 123, 103 and 95 µs an edit before, and 104, 92 and 99 after, in alternating runs. The host was starved in the first of them, so **that shows no gain in time.** The estimate comes from the shares in the profile.
Nine real servers now allocate 15.1 KB an edit on their lanes, where [an earlier run](cost-of-an-edit.md#before-and-after) had 16.2.

**One trim failed.** Any change of a total in `ServerHeap` makes each lane look up all totals again. With 64 separate marks of change, those look-ups took 0.55% against 0.49, so the marks were removed again.

## The JVM's options

[A script](patches/options-side-by-side.diff) ran that simulation in 16 JVMs side by side, each on two cores of a quiet machine, six times. The times are relative to three JVMs with the launcher's options, and are uncertain by about 0.03. They leave out the collector's threads.

| option | time |
| --- | ---: |
| **the JVM's own three limits of inlining** | **0.93** |
| only `FreqInlineSize=200`; only `InlineSmallCode=2500` | 0.98; 0.99 |
| always inlining `HashMap.getNode` and the codecs' `list` | 1.03 |
| the parallel collector, whose full collections rule it out | 0.95 |
| no concurrent refinement in G1 | 1.03 |
| no compact headers, which adds 1.8 KB | 0.99 |
| no prefetching at allocation; prefetching for writes | 1.00; 1.01 |
| no unrolling or vectors in loops; `UseAVX=2` | 1.02; 1.01 |
| no huge pages | 1.05 |
| trap limits of 0 | 1.06 |

Inlining gained in all six runs, and more than [the 2% that we had measured](../decisions/trained-compiler.md#options-side-by-side). So nine trained servers with their own cores tried it on 32 cores, in turn with the launcher's limits.
Each run had `--workload capacity`, and then 50,000 edits a second with a pause of 3 s and a kill. The host grew quieter from run to run, which favours the right column.

| | the launcher's limits | the JVM's own |
| --- | --- | --- |
| withheld by the host, core-seconds | 502 · 310 · 30 | 584 · 82 · 1 |
| `capacity`: lanes' user µs an edit | 107 · 111 · 89 | 111 · 92 · 82 |
| `capacity`: all µs an edit | 218 · 213 · 173 | 229 · 184 · 160 |
| with faults: lanes' user µs | 153 · 159 · 155 | 141 · 129 · 134 |
| with faults: compiler's µs | 26 · 23 · 24 | 75 · 40 · 45 |
| worst p99 among the first 12 seconds of load, ms | 232 · 253 · 307 | 700 · 444 · 1,040 |
| longest wait from the pause until the kill, ms | 2,146 · 2,228 · 766 | 2,638 · 1,147 · 660 |
| longest wait from the kill on, ms | 494 · 512 · 426 | 1,638 · 502 · 422 |

**The limits stay.** The JVM's own save about a tenth of the lanes' user time, and on a quiet host a failover was no slower. But every start was worse, and on the starved host the backlog outlasted the pause by several seconds.
An operator with cores to spare can give them in `TESSERA_JAVA_OPTS`.

In all six runs the p99 jumped to between 1.3 and 2.1 s in the 13th second of the warm-up, before any fault. We did not trace that. In most runs its backlog reached into the pause, so that row is too high.

## What was not built

The gains are estimates from the profiles.

- **Prefetching the boards of the edits that a turn admits** would save about 1.5% of a lane, for new code in eight classes.
- **A larger `BoardLocationCache`.** A lane without the whole directory remembers 4,096 of 20,000 boards, so many of its moves ask lane 0, in JSON. That costs about 1 µs an edit. Remembering all would take over 10 MB a lane.
- **No early checkpoints on a busy lane** would save 0.7% of its core, and make a restart longer.
- **The three copies of an edit on each follower** are about 2.5 KB of the garbage. `Application` and `State` take whole arrays, so those interfaces would have to change.
