# A limit to measure against

**Decision:** The project keeps a small program that does only the unavoidable work of the peak, and states its speed on one machine as a ratio to that program's.
**Commit:** `8854ba98`. **Status:** still holds.

## The problem

The first target for one machine was 400,000 edits/s, and nobody knew whether the machine could do that. Machines of one kind also differ by 20% and more,
so a figure alone does not say how good the code is. The floor of `./tessera bench` times one sync and two round trips, which says nothing about load.

## Options

A prototype had a switch for each choice. These are its figures at 150,000 edits/s on 32 cores, mostly from two runs of 3 to 10 s.
The prototype is not in the repository, so only the chosen variant can be run again.

| choice | kept | rejected |
| --- | --- | --- |
| Threads | One for the protocol and one for the gateway: 70 µs of CPU an edit | Two shards: 77 to 88 µs. Three: 99 µs. |
| Pinning | A core for each busy thread: p99 3.4 ms | Two cores for each process: 5.7 ms. None: up to 400 ms. |
| State | Primitive arrays: 78 µs, p99 5 ms | Untuned maps and records: 115 µs, 100 ms or more |
| Syncs | On a thread of their own | On the protocol thread: three times the p99 |

`sendmmsg`, segmentation offload and `O_DIRECT` gained little or nothing. They stay, because a limit should leave no known saving out.

## The rewrite measures the same

[`bench/limit`](../../bench/limit/README.md) is that variant, written again to be read. It controls its servers through pipes instead of shared memory, and needs no network namespace.
The two ran alternately on one machine, three times each, for 3 to 5 s at each rate. Each cell has the median of the p50 and of the p99 in ms, and of the CPU per edit in µs.

| load | the prototype | `bench/limit/run --seconds 5` |
| --- | --- | --- |
| one edit at a time | 0.72, 1.03, 1,077 | 0.74, 1.09, 1,079 |
| 30,000/s | 1.34, 1.96, 253 | 1.38, 2.09, 252 |
| 150,000/s | 2.47, 4.01, 75 | 2.47, 3.88, 76 |
| 400,000/s | 4.23, 12.0, 36 | 4.15, 8.72, 36 |

The final check can fail: with followers that skipped their third edit, it found 168 wrong replicas.

## What the limit is not

- **It is not the lowest latency and the lowest CPU at once.** At 75,000/s the prototype had a p99 of 2.4 ms for 146 µs when it woke on every arrival, and 3.0 ms for 113 µs
  with a turn every 250 µs. At 250,000/s those turns gave 5.0 ms for 55 µs, and the program's turns of 500 µs give 6.3 ms for 44 µs. The steps in its curve are where `Pacing` changes.
- **Its ceiling is partly its generator's.** At 500,000/s the p99 was 40 to 251 ms, and the generator's own lateness was 27 to 240 ms of that.
- **The generator's nap is in every latency.** From 10,000 edits/s it looks for due edits and for answers once in 250 µs.
