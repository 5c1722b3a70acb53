# What disk format 11 and the new recovery cost in speed

The check after a sync [turned out to cost about 60 µs](../experiments/one-sync.md).

[A later profile](../experiments/default-settings.md#the-tenth-that-format-11-seemed-to-cost) found that the additions take about 1.5% of the protocol thread.

**Decision:** The changes stay, because they close ways to lose an edit or get a wrong answer. They probably cost about a tenth of the highest throughput, and the cause has not been found.
**Commits:** `b7cd8d86` (before) and `bef353f8` (after). **Status:** still holds.

## The problem

Most of the new code runs only after a loss, but three things were added to the path of ordinary edits:

- A board takes a [64-bit fingerprint of each edit](../bugs/different-edit-under-a-used-name.md). That takes about 0.3 µs, and a remembered outcome takes 160 bytes in place of 128.
- Each move carries [eras and a tally](../decisions/moves-across-a-loss.md).
- The log checks its file after each sync, which takes about 1 µs.

Their costs were not measured one by one under load. We compared only the two commits as wholes.

## The method

The commits ran in turn, four times each and the older one first, on a 32-core virtual machine (AMD EPYC) that ran nothing else. Nine servers and the load generator shared it. Each run was this command in a built checkout:

```sh
bench/curve --systems tessera --rates "30000 50000 75000 100000" --rounds 1 --seconds 6 --warmup 25
cat target/curve/curve.csv
```

The machine's host had other tenants. We call a run disturbed if the host withheld more than about 30 s of processor time from it, and draw no conclusion from such a run.
A difference counts only if the medians differ by more than the range of the older commit, which is its highest run less its lowest.

## The runs

None of the eight runs was disturbed. Latencies are in ms, CPU is in µs for each edit, and the runs are listed in order. The p50 and p99 are those of single-board edits. The one difference that counts is in bold.

| | `b7cd8d86` | `bef353f8` | change of the median |
| --- | --- | --- | --- |
| processor time withheld, s | 14.2 · 2.2 · 2.7 · 1.6 | 3.7 · 3.5 · 7.8 · 3.2 | |
| 30,000/s: p50 | 3.78 · 3.02 · 3.12 · 3.18 | 3.54 · 3.34 · 3.44 · 3.63 | +11% |
| 30,000/s: p99 | 35.3 · 16.8 · 14.0 · 15.4 | 15.9 · 16.1 · 17.0 · 23.2 | +3% |
| 30,000/s: p99 of moves | 62.7 · 37.9 · 38.7 · 40.7 | 38.4 · 38.9 · 39.9 · 54.0 | −1% |
| 30,000/s: CPU | 513 · 512 · 493 · 499 | 497 · 503 · 511 · 582 | 0% |
| 50,000/s: p50 | 7.36 · 4.22 · 5.44 · 4.90 | 7.17 · 5.70 · 6.53 · 7.01 | +31% |
| 50,000/s: p99 | 63.5 · 23.8 · 35.8 · 29.6 | 47.1 · 58.6 · 45.3 · 40.2 | +41% |
| 50,000/s: p99 of moves | 121 · 50.7 · 75.8 · 63.7 | 98.8 · 89.6 · 90.1 · 88.1 | +29% |
| 50,000/s: CPU | 319 · 308 · 315 · 308 | 312 · 315 · 311 · 315 | +1% |
| 75,000/s: p50 | 116 · 22.8 · 29.1 · 26.6 | 80.4 · 93.2 · 94.7 · 85.5 | 3.2 times |
| 75,000/s: p99 | 8,258 · 360 · 717 · 270 | 3,080 · 7,242 · 4,719 · 4,981 | 9.0 times |
| 75,000/s: p99 of moves | 2,605 · 354 · 618 · 342 | 1,278 · 2,982 · 2,834 · 1,851 | 4.8 times |
| 75,000/s: CPU | 217 · 205 · 209 · 207 | 208 · 216 · 217 · 207 | +2% |
| 75,000/s: applied | 70,392 · 74,584 · 74,041 · 74,187 | 72,263 · 69,745 · 69,150 · 71,283 | −5% |
| 100,000/s: p50 | 471 · 222 · 200 · 268 | 627 · 659 · 647 · 569 | **2.6 times** |
| 100,000/s: p99 | 7,307 · 4,522 · 4,293 · 5,407 | 6,980 · 7,045 · 6,324 · 6,881 | +40% |
| 100,000/s: p99 of moves | 5,538 · 3,457 · 3,375 · 4,325 | 5,505 · 5,931 · 5,210 · 5,603 | +43% |
| 100,000/s: CPU | 202 · 184 · 143 · 189 | 173 · 174 · 162 · 134 | −10% |
| 100,000/s: applied | 73,970 · 81,798 · 85,168 · 79,614 | 68,850 · 68,543 · 73,319 · 71,173 | −13% |
| most applied a second | 73,970 · 81,798 · 85,168 · 79,614 | 72,263 · 69,745 · 73,319 · 71,283 | −11% |

## What they show

- **At 30,000 and 50,000 a second, no difference counts.** The medians of the newer commit's p50 and p99 are 3 to 41% higher, but lie within the older one's range.
- **No difference in the CPU for each edit counts at any rate.** Up to 75,000 a second the medians are within 2%.
- **Under overload the newer commit is slower.** At 100,000 a second, which neither commit carries, the p50 rose from 245 to 637 ms. That is 392 ms, against a range of 271.
- **It probably saturates earlier.** The median of the most applied a second fell from 80,706 to 71,773. The fall of 8,933 is less than the range of 11,198, so it does not count by our rule.
  But every newer run applied less than every older one. At 75,000 a second, the older commit had a p99 under a second in three runs of four, and the newer one in none.

The older commit's ranges are wide because of its first run, which was the machine's first and lost the most time to the host. It is under the limit for a disturbed run, so it stays in.
Without it, the fall in throughput would count, and so would the higher p50 at every rate and the higher p99 from 50,000 a second up. These runs therefore do not support a claim that the changes are free.

## An earlier comparison

`b7cd8d86` was also compared with `ff03c72a`, 50 commits before `bef353f8`, in three runs each. In three of the six, the host withheld 555 to 938 s of processor time. Only the figures below are recorded.

| commit | disturbed | 30,000/s: p50 | 30,000/s: p99 | 50,000/s: p99 | 75,000/s: p99 | most applied a second |
| --- | --- | --- | --- | --- | --- | --- |
| `b7cd8d86` | no | 2.62 | 11.5 | 47.4 | 510 | 90,447 |
| `b7cd8d86` | **yes** | | 231 | | | |
| `b7cd8d86` | **yes** | | 70.7 | | | |
| `ff03c72a` | no | 2.72 | 12.7 | 26.6 | 153 | 90,154 |
| `ff03c72a` | no | 3.31 | 15.4 | 27.8 | 4,686 | 80,272 |
| `ff03c72a` | **yes** | | 103 | | | |

One undisturbed run gives the older commit no range, so this comparison decides nothing. Its figures cannot be set beside the later ones, because each comparison had a fresh machine.

## What is still unknown

The two known times, 0.3 and 1 µs, are far less than a tenth of the 200 µs or so that an edit takes near saturation. But the total can hide a cost on the [protocol's one thread](../experiments/second-thread.md), which saturates first,
and we took no profile. The next step is to compare that thread's time and the collector's at 75,000 a second, and then to take out the three additions one at a time.
