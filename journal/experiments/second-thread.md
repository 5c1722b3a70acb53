# One protocol thread, plus a worker that applies edits

**Decision:** The protocol stays on one thread. When that thread is over 65% busy, a worker thread applies the edits
that no client of this server is waiting for, which takes 15% of the work off it. **Commit:** `87cc51e`, then `01e04f3`.
**Status:** the worker was removed when [followers began to apply edits in batches](../decisions/deferred-delivery.md).

**The problem.** One thread on each server runs the whole protocol. At 100,000 edits/s on nine servers it took 85 µs an
edit and was saturated; to carry the peak load it may take only 60 µs. Its profile had no hot spot: the group layer took
27%, the berth plan 23%, the board 15% and the links 13%.

## First, less work on one thread

All on five servers with 11,000 boards at 45,000 edits/s, on 14 cores of a machine whose others were busy. Equal runs
differ by about 3 µs.

| µs an edit on the protocol's thread | | kept |
| --- | ---: | --- |
| at the start | 92, 94 | |
| the parallel collector, whose write barrier is cheaper | 91 | no |
| the compiler's usual inlining | 99 | no |
| [acknowledgements together](../decisions/progress-feeds.md), fewer copies, a quicker parser, rarer checkpoints of busy boards | 85, 87 | yes |
| that, and reading all of a replica's objects before each step, so that their cache misses overlap | 88, 85 | no |
| that, with each protocol thread pinned to a core of its own, from outside | 72 | can't be a default |

**Wrong guess.** A miss costs 140 to 190 ns there, and we expected misses to be half of the time, and the reading ahead to
buy a third. It took 12% of the thread and saved as much. What is left is a long path of short steps, each about 80 ns,
and no small change will halve it.

## Then, which work can leave the thread

| option | | |
| --- | --- | --- |
| Several whole nodes in a process, each with a share of the boards | It would scale with cores. But each needs its own log, links and failure detector, so syncs, datagrams and heartbeats multiply, and their number would be fixed for the cluster. | not built |
| Each turn's steps in parallel, with a barrier | A step touches the log, the timers, the links' queues and its clients. Only the application's part is free of those, and a turn has about 25 of them. | not built |
| **Another thread applies what nobody here waits for** | Three deliveries in four are at a follower that has no client in that edit. | built |

The group counts such a run as delivered, and the board lends its machine out (`StateMachineLender`, `BackgroundApply`). Whoever asks for
the machine meanwhile takes the job back, or waits for it, so nothing else in the core knows. A member with edits of its
own under way never lends, and so adds no hop to a client's wait.

Nine servers on a quiet machine, one run of 15 s each, with the worker on whenever the server kept to its beat:

| offered, edits/s | | applied | quiet boards' p99, ms | protocol's thread, µs an edit | all threads |
| --- | --- | ---: | ---: | ---: | ---: |
| 75,000 | one thread | 74,770 | 160 | 107 | 217 |
| | with the worker | 74,936 | 41 | 93 | 245 |
| 100,000 | one thread | 96,825 | 5,792 | 87 | 179 |
| | with the worker | 97,977 | 6,693 | 74 | 183 |
| 127,500 | one thread | 98,233 | for ever | 81 | 169 |
| | with the worker | 105,470 | 14,541 | 68 | 173 |

**We expected it to take 28% off the thread, and it takes 15%.** A sequencer's deliveries cost more than a follower's,
and handing over and back touches the replica twice more. At 75,000/s it also costs 13% more CPU in all. So it works only
while the protocol's thread is over 65% busy (`BatchingPolicy`): a calm server pays nothing, and one with a failover's backlog gains
a seventh. `-Dtessera.oneThread=true` turns it off. With that and [a longer beat](beat.md), 100,000/s had a p99 of 94 ms.

**This is not a server that scales with its cores.** It uses the protocol's thread, this one, one to send, one to write
and two for clients, and the first still sets the limit. Nor would the first option reach the peak on one machine: at
100,000/s servers and generator already keep 24 of its 32 cores busy.

**Testing.** A third of the simulator's random runs have workers, which do a job at once, or as late as they may.

**Its worth is not settled.** On [three servers with four cores each](../runs/earlier-measurements.md#one-two-and-four-cores-a-server) it bought no rate, and cost a fifth more CPU.
