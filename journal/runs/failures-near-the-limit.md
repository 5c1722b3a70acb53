# Failures near the limit, before and after the work on them

**A pause now meets its limits. A return and a narrow link are better, but miss theirs.** The calm costs the same processor time. Its latency is no worse up to 75,000 edits a second, and may be worse at 110,000. No answer was wrong in any of the 26 runs. A lost zone was not measured, for lack of time.

## Method

A developer who wrote none of the changes timed `4e88af31` (*new*) against the release `8cc89249` (*old*). The old side had the release's servers and Java client, with the new load generator and workloads. Both were trained first, and they took turns, old first. Every run made new boards with uneven rates. So these are the gains of all the changes together.

Two otherwise idle virtual machines were used, each with 32 cores (AMD EPYC, Java 25). The first ran three pairs of the calm and the pause. The second ran the return, the narrow link and a fourth pair of the calm.

```sh
bench/curve --systems tessera --rates "30000 75000 110000 150000" --rounds 1 --seconds 8 --warmup 25
./tessera bench --brief --workload pause-near-limit
./tessera bench --brief --workload return-near-limit --set warmup=18 --set faultAt=4 --set seconds=38
# This one ran in its own network namespace, whose loopback device had an MTU of 1,500.
./tessera bench --brief --workload narrow-near-limit --set warmup=18 --set faultAt=4 --set faultFor=12 --set seconds=22
```

*Withheld* is the time, in core-seconds, for which the host kept the machine's processors waiting. One run is discarded for it. *Late* is the generator's longest lateness, which is part of the waits.

**The generator was late in every run with a fault,** by up to 0.35 to 1.1 s, and also before the fault. A strict limit on lateness would discard them all. They are kept, since both sides were late alike and the longest waits are at least four times as long. They cannot judge an aim of 1 s or less.

## The calm

The servers have 26 cores. Cells are p50; p99 in ms; µs of CPU an edit. Lower rates were fully applied, and no view changed.

| pair | | withheld | 30,000 | 75,000 | 110,000 | 150,000 | applied of 150,000 | tokens passed |
| --- | --- | ---: | --- | --- | --- | --- | ---: | ---: |
| 1 | old, **discarded** | 84 | 3.78; 14.0; 727 | 10.4; 37; 283 | 30.2; 205; 209 | 618; 2,523; 187 | 128,334 | 1,982 |
| | new | 9.3 | 2.11; 6.98; 743 | 5.22; 21; 292 | 15.6; 68; 211 | 573; 1,499; 183 | 130,675 | 148 |
| 2 | old | 3.8 | 2.13; 8.64; 739 | 5.12; 20; 296 | 12.6; 50; 207 | 778; 1,647; 186 | 126,888 | 51 |
| | new | 4.0 | 2.03; 5.82; 739 | 4.86; 14; 290 | 10.8; 40; 205 | 148; 1,671; 175 | 136,869 | 307 |
| 3 | old | 3.1 | 2.08; 7.46; 754 | 5.25; 19; 287 | 10.9; 41; 206 | 475; 1,073; 175 | 135,053 | 55 |
| | new | 3.8 | 2.18; 6.14; 742 | 5.02; 17; 293 | 13.9; 61; 208 | 561; 1,311; 179 | 132,055 | 776 |
| 4 | old | 1.6 | 2.08; 6.14; 737 | 5.47; 15; 287 | 11.0; 41; 202 | 212; 1,180; 167 | 143,141 | 77 |
| | new | 1.2 | 2.04; 6.66; 739 | 5.02; 17; 279 | 10.2; 40; 200 | 162; 1,393; 167 | 140,966 | 61 |
| | change of the median | | 0; -14; 0% | -4; -10; +1% | **+12; +23**; 0% | -24; **+23**; +1% | 0% | |
| | [the limit program](../../bench/limit/README.md), earlier | | 1.3; 1.9; 248 | 2.1; 2.9; 110 | 2.2; 3.1; 87 | 2.3; 3.4; 73 | all | |

The calm was to be no more than 5% worse. That holds for the processor time, the top rate, and the latency at the two lower rates.

- **At 110,000 it is not shown.** Two new runs match the best old ones, and two are slower than any old one. Pairs 2 to 4 alone give -2% for both percentiles, so the verdict turns on one run. In the slow runs the busiest lane was 91 and 95% busy, against 84 to 88% in the others. The new code also passed more tokens in three runs of four. Neither was traced.
- **At 150,000 the latency is the generator's.** Its lateness had a p99 of 0.7 to 1.7 s in the worst second.

## A pause of 3 s, at 95,000 edits a second

In the runs with a fault the servers have 20 cores, on which they [carry about 112,000](../decisions/a-backlog-keeps-its-place.md). The victim is the busiest board's sequencer. *Calm* is the time from the fault's end until the p99 stays, for 3 s, within twice its value before the fault.

| | withheld | late, s | worst 5 s | longest wait, s | calm, s | p99 stays under 1 s after, s | refused | resent | views |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| old | 7.6 | 0.8 | **73%** | 26.0 | **over 21** | 23 | 683,037 | 451,191 | 9,232 |
| new | 1.7 | 0.9 | 93% | 4.1 | 9 | 9 | 1,298 | 5,054 | 17,705 |
| old | 0.8 | 0.6 | 95% | 6.1 | 2 | 2 | 61,580 | 43,505 | 19,850 |
| new | 1.0 | 0.7 | 93% | 4.1 | 12 | 12 | 2,117 | 5,836 | 17,337 |
| old | 1.6 | 1.1 | 96% | 6.1 | **19** | 13 | 46,709 | 39,340 | 7,984 |
| new | 0.9 | 0.7 | 93% | 4.9 | 3 | 3 | 1,212 | 5,197 | 18,188 |
| required | | | 80% | aim: 1 | 15 | | | | |

The old code's bad run was also the one with the most time withheld. Its two good runs had a slightly better goodput than the new code. The paused server had caught up 9 to 10 s after it resumed in the new runs, and not within 24 s in any old one. The least possible wait is about 0.6 s, to notice the pause and clear its backlog.

## A kill, and a start 8 s later, at 75,000

Times count from the command that starts the server, which has about 9,800 replicas. The runs ended 26 s after it.

| | withheld | late, s | worst 5 s | longest wait, s | serves after, s | replicas that caught up each second | still behind at the end | refused | views |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| old | 9.3 | 0.8 | 92% | **5.8** | 21 | 150 | **9,300** | 75,353 | 45,604 |
| new | 3.2 | 0.4 | 95% | **3.6** | 15 | 510 | **4,700** | 0 | 47,032 |
| old | 0.6 | 0.4 | 96% | **2.9** | 14 | 260 | **6,900** | 17,451 | 54,933 |
| new | 0.7 | 0.5 | 96% | **3.2** | 16 | 490 | **5,500** | 0 | 49,662 |
| old | 0.6 | 0.8 | 93% | **6.3** | 12 | 320 | **5,600** | 35,143 | 61,318 |
| new | 0.9 | 0.7 | 96% | **2.8** | 14 | 470 | **4,600** | 0 | 46,814 |
| required | | | 80% | 2 | | | none after 15 s | | |

At that pace the new code would have caught up after about 35 s. The longest wait covers both the kill and the return. The worst second's p99 was 1.7 to 2.1 s at the kill (old: 1.3 to 1.9), and 1.2 to 1.4 s after the start (old: 1.5 to 3.1). The least possible wait is the 0.2 s needed to notice the kill.

## A link narrowed to a twentieth for 12 s, at 75,000

It was narrowed in both directions, for clients too. One direction alone was not measured.

| | withheld | late, s | worst 5 s | longest wait, s | p99 of the worst second, s | timed out | resent | views |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| old | 1.2 | 0.6 | **76%** | **27.4** | 22 | 96,860 | 110,297 | 2 |
| new | 0.5 | 0.4 | 95% | **10.6** | 4.0 | 698 | 7,898 | 7,883 |
| old | 4.6 | 0.5 | **73%** | **over 28** | 23 | 105,708 | 164,626 | 303 |
| new | 0.8 | 0.6 | 92% | **10.4** | 4.1 | 535 | 6,424 | 8,115 |
| old | 0.9 | 0.9 | **73%** | **25.8** | 22 | 108,241 | 144,611 | 167 |
| new | 1.0 | 0.7 | **75%** | **14.0** | 7.1 | 1,714 | 6,769 | 9,068 |
| required | | | 80% | 3 | | | | |

The second old run ended with 461 edits unconfirmed. In each new run the victim, and no other server, logged that its link was too narrow. The simulator's waits for this fault are about 1 s.

## Where the time goes

Each row is the new code's run with the median longest wait, and the calm's rows are from pair 2. In the faults, the percentiles are those of the period's median second. Idle cores are of the whole machine. The stages are means over all edits, from the servers' metrics.

| | p50; p99, ms | servers' cores | idle cores | lanes busy: mean; most | largest stages, ms |
| --- | --- | ---: | ---: | --- | --- |
| calm, 30,000 | 2.0; 5.8 | 22.2 | 6.1 | 46; 57% | own disk 1.0, majority 0.3 |
| calm, 110,000 | 11; 40 | 22.6 | 3.8 | 82; 88% | majority 3.0, own disk 2.4 |
| calm, 150,000 | 148; 1,671 | 23.9 | 2.4 | 91; 99% | admission 35, majority 8.6 |
| before the pause | 35; 322 | 19.0 | 3.6 | 86; 94% | majority 10, other boards 4.7 |
| during it | 307; 1,679 | 17.8 | 5.1 | 94; 99% | admission 141, majority 42 |
| the next 10 s | 135; 1,233 | 19.5 | 3.0 | 94; 101% | admission 99, majority 27 |
| before the kill | 8.8; 77 | 17.8 | 6.3 | 70; 76% | majority 2.8, own disk 2.1 |
| while the server is down | 12; 123 | 17.9 | 7.5 | 68; 87% | admission 46, majority 11 |
| 10 to 26 s after its start | 40; 512 | 19.1 | 4.8 | 86; 98% | admission 36, majority 21 |
| while the link is narrow | 47; 1,329 | 18.0 | 5.4 | 81; 93% | admission 69, majority 24 |
| the same, in the worst run | 130; 5,014 | 18.2 | 5.0 | 84; 100% | admission 432, forwarded 49 |

## What stands in the way

- **The pause** leaves the lanes full, so edits wait for admission. The servers no longer repeat work, but the backlog drains only with the few percent of processor time that is left.
- **The return** spends its whole 15 s on starting. The catch-up then runs with the servers' cores 96% used.
- **The narrow link** has two tails. A p99 of 4 to 7 s comes with a queue for admission, while the mean lane has room. The longest waits of two runs lie just over 10 s, which is the time that the Java client [now gives an edit at a busy server](../decisions/a-backlog-keeps-its-place.md). We suspect that some edits sit out that attempt, so that the cure for the pause delays this failover. That was not traced, and is the first thing to try.
- **The top rate** is bounded by processors: 26 cores at 177 µs an edit allow 147,000 a second, and the generator is full too.
