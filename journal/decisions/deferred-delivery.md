# Followers apply edits in batches, and the worker thread is gone

**Decision:** A follower defers the edits that nobody on its server is waiting for, up to 4 KiB or 2 s of them, and applies them
together. The worker thread of [second-thread](../experiments/second-thread.md) is removed.
**Commits:** `f43b2a12` (batches), `219f54d4` (batches on the worker, which lost), `d2dd1596` (its removal).
**Status:** the batches hold. **The removal of the worker is in doubt: it lowered the highest rate in two pairs of runs, though the data path as a whole now carries no less than before.**

## The problem

At 75,000 edits/s on nine servers, applying an edit on its 4.4 replicas took 35 µs of the protocol threads and 26 µs of the workers.
The profile showed cache misses. Each replica loaded the board's state once for each edit, although only one replica has a waiting client, and about a fifth have a watcher.

## Where the messages wait

| option | | |
| --- | --- | --- |
| In the group's log, undelivered | State transfer, reads, the memory budget and the eviction of stalled groups would all see a replica that lags. Three objects for each entry would survive young collections. | not built |
| In the board, behind every accessor | A forgotten call would give a wrong answer, as it could with the worker. Hashes could be compared only at the end of a batch. | not built |
| **In `SafeDelivery`, in a pooled buffer** | The protocol counts them as delivered, and the application is in a state that a slow network could also cause. Only a snapshot depends on the difference. | built |

## The measurement

Nine servers on a quiet 32-core machine, unpinned, at 75,000 edits/s, for 10 s. The runs are in the order in which they ran. All are near saturation, so the p99 varies more between equal runs than between options.

| | protocol thread, µs an edit | worker | all threads | quiet boards' p50 / p99, ms | memory resident, MiB |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 106 | 29 | 238 | 23 / 295 | 2,268 |
| batches, no worker | 104 | | 195 | 16 / 293 | 2,455 |
| batches on the worker | 105 | 21 | 222 | 15 / 909 | 2,448 |
| batches, no worker, with the profiler | 109 | | 201 | 29 / 844 | 2,553 |
| before | 101 | 29 | 221 | 12 / 150 | 2,349 |

- Half of all deliveries are deferred, in batches of 7.5 on average. A deferred message costs 4.7 µs, and any other 9.
- **The batches do not relieve the protocol thread.** At this rate it costs about what it did, and the servers together 15% less.
- With batches, the worker took nothing measurable off the protocol thread, and cost 21 µs.

We removed the worker on those numbers, and only then measured at 105,000 edits/s. The host was short of processors in the first three runs.

| | applied, edits/s | protocol thread, µs an edit | all threads | quiet boards' p50 / p99, ms | views |
| --- | ---: | ---: | ---: | ---: | ---: |
| the worker, no batches (`5f2973ff`) | 99,183 | 75 | 183 | 161 / 7,832 | 0 |
| batches, no worker (`49e59de9`) | 86,579 | 95 | 188 | 284 / 10,510 | 0 |
| the worker, no batches | 104,925 | 76 | 172 | 41 / 270 | 0 |
| batches, no worker | 105,558 | 82 | 153 | 64 / 3,627 | 7 |

**The worker won both pairs.** Without it the protocol thread costs 6 to 20 µs more, and saturates sooner. The seven view changes had no injected fault, and are unexplained.
We guess that a saturated thread never sleeps, so that 75,000/s hid the difference. Batches together with the worker were not measured at this rate, and are the next thing to try.

Later, `8a9eecc2` alternated three times with `09e965d7`, which has the worker and none of the work on the data path. Offered 105,000 edits/s for 5 s, unpinned, it applied 101,237, 100,406 and 96,283 a second,
against 92,889, 93,870 and 92,738. Pinned, it applied 94,171, 91,263 and 98,327, against 91,014, 91,698 and 93,444 for the unpinned old commit. No view changed.
So the highest rate is no lower than before all of that work. These runs do not isolate the worker, whose removal may still have cost part of the other changes' gain.
[earlier-measurements.md](../runs/earlier-measurements.md#before-and-after-the-work-on-the-data-path) has every run.

## What it costs

- A wrong state is found up to 2 s later, since a follower compares hashes when it applies. Likewise, a follower starts to time a hold up to 2 s late.
  The sequencer never defers, so its reminders are as prompt as before.
- A sequencer's state is confirmed less often by its followers' acknowledgements, so more of its checkpoints need a hash comparison: 11 a second on each server, against 3 to 5.
- A listing of replicas applies every batch, 512 replicas in a turn.
- In 24 simulated one-core servers, an edit takes 5.1 to 5.2 datagrams as before, and the longest wait after a power loss is 416 ms, against 422.
  A server sends 984 and 954 datagrams a second, against 983 and 948.

## What is left, and what did not help

Delivery takes 41 µs of the protocol thread. The berth plan takes 15 of them, the lookup of the client 4, and checkpoints 3.4.

| attempt | result | |
| --- | --- | --- |
| A direct-mapped cache of 16 clients in front of `ClientIndex` (`671460f3`) | The lookup took 3.8 µs an edit, against 3.3, in one local profile each. The misses moved to the comparison of the name. | removed |
| One flat table of outcomes for each board | It saves those misses only if a hash stands for the name, and then a collision lets one subject settle another's edits. | not built |
| A cheaper check of a checkpoint's hash | The check takes 1.3 µs, and `ScrubLimiter` already caps it, so its share falls as the load grows. Only a restore shows that the bytes that are written are right. | not built |
| A routine checkpoint waits 4 s instead of 50 ms before it asks for a comparison | It saved 0.5% of the datagrams in the simulated fleet, and failed a scenario of `DivergenceTest`, in which a recovering member was one edit behind. | not kept |

## Wrong guesses

- We expected that long batches would make hand-overs rare, and the worker cheap. The likely reason why they did not is that the edits of watched boards cannot wait, and were still handed over one at a time.
- We planted three bugs. The random simulator caught `deferred-overtaken` on its first seed and `snapshot-lacks-deferred` on its second.
  The third kept the deferred messages when a peer's snapshot was installed, and 2,500 seeds did not catch it. A replica that fetches a snapshot
  probably takes a full step first, which applies them. We kept the line that discards them, and dropped the patch.
