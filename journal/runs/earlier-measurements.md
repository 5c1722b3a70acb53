# Measurements of earlier versions

These figures were once the manual's. They are kept because other entries rest on them, and each names its commit.
[performance.md](../../docs/performance.md) and [peers.md](figures-before-the-front-log.md#beside-its-peers) have the current ones.

## The release `b7cd8d86`

`c04ea8f6` and `b7cd8d86` ran alternately, three times each, on a quiet 32-core virtual machine, with nine servers and the generator. The other sections of this page are about older code.

Disk format 11 seemed to saturate earlier. In [four alternating runs](cost-of-format-11.md), `bef353f8` applied at most 70,000 to 73,000 edits a second, against 74,000 to 85,000 for `b7cd8d86`. Up to 50,000 a second, no difference exceeded the spread of the runs.

```sh
bench/curve --rounds 1 --seconds 6 --warmup 25
```

Each cell has all three runs in order, and latencies are in ms. No answer was wrong. The host was short of processors in the first run of `c04ea8f6`.

| | `c04ea8f6` | `b7cd8d86` | [the limit](../../bench/limit/README.md) |
| --- | --- | --- | --- |
| 30,000/s: p50 | 10.8 · 1.9 · 1.9 | 3.6 · 3.6 · 3.3 | 1.3 to 1.4 |
| 30,000/s: p99 | 69 · 7.7 · 5.2 | 24 · 14 · 16 | 2.0 to 2.1 |
| 30,000/s: p99 of moves | 111 · 16 · 16 | 57 · 39 · 44 | |
| 50,000/s: p99 | 77 · 16 · 17 | 90 · 29 · 56 | |
| 75,000/s: p99 | 4,784 · 34 · 32 | 2,605 · 2,441 · 151 | |
| most applied a second | 78,000 · 95,000 · 96,000 | 68,000 · 79,000 · 88,000 | 400,000, at a p99 of 8 to 10 ms |
| 150,000/s: p99 | not carried | not carried | 3.5 to 4.1 |

## What the bug fixes cost

The [fixes in the journal](../bugs/README.md), up to `e0bd66c9`, against `c04ea8f6`, which has none of them. The two ran alternately, three times each, on one 32-core virtual machine
with nine servers at 30,000 edits/s. Nothing was tuned, and no run gave a wrong answer. The figures in the sections below are from before all of them.

```
./tessera bench --workload quick --scale 0.2 --set warmup=30 --set seconds=15 --brief
./tessera bench --workload quick --scale 0.2 --set warmup=20 --set seconds=15 --kill 5 --brief
```

| | `c04ea8f6` | `e0bd66c9` |
| --- | --- | --- |
| quiet boards, p50, ms | 2.2 · 1.9 · 1.8 | 3.5 · 3.2 · 3.2 |
| quiet boards, p99 | 11.0 · 4.8 · 4.4 | 28.1 · 12.9 · 11.6 |
| quiet boards, p99.9 | 51 · 20 · 20 | 68 · 35 · 30 |
| moves, p50 | 5.5 · 4.7 · 4.6 | 12.6 · 11.3 · 11.2 |
| moves, p99 | 34 · 12 · 12 | 58 · 34 · 31 |
| server CPU per edit, µs | 468 · 455 · 453 | 492 · 481 · 481 |
| largest server, MiB live | 613 · 574 · 575 | 633 · 624 · 634 |
| longest wait when a server is killed, ms | 618 · 573 · 537 | 1,139 · 680 · 827 |

The median edit takes 1.3 ms longer, which is two thirds as long again, and the median move takes 11 ms instead of 5. The p99 of both is about two and a half times what it was.
An edit takes 6% more processor time, and the longest wait after a kill is about a quarter of a second longer.
The likely causes are the [second sync of each batch](../bugs/unreadable-sector.md), whose thread takes about 30 µs an edit, and the fourth synced round of a move. Neither was measured by itself.

## Latency against load

![The p99 against the load, for Tessera, the limit and the baseline](../images/earlier-p99.svg)

**On one machine Tessera is still far from the limit.** Nine servers and the generator shared 32 cores (AMD EPYC, Java 25), with syncs and encryption on.
[The limit](../../bench/limit/README.md) is a program that does only the unavoidable work, and the baseline is Tessera's first whole version.
Each cell has the p50, p99 and p99.9 of single-board edits in ms, and then the servers' CPU per edit.

| edits/s | Tessera at `8a9eecc2`, pinned | the baseline, `f101b6194521` | the limit |
| --- | --- | --- | --- |
| 15,000 | 1.6 / 4.0 / 14; 881 µs | 2.3 / 45 / 70; 972 µs | 1.3 / 2.0 / 2.4; 375 µs |
| 30,000 | 2.0 / 7.2 / 34; 478 µs | 9.5 / 97 / 177; 593 µs | 1.4 / 2.1 / 3.6; 252 µs |
| 50,000 | 3.0 / 20 / 47; 295 µs | saturated at 38,800/s | 1.5 / 2.2 / 3.4; 186 µs |
| 75,000 | 5.7 / 47 / 85; 207 µs | | 2.2 / 3.0 / 6.9; 115 µs |
| 150,000, the peak | saturated at 94,200/s, when offered 105,000 | | 2.5 / 3.9 / 6.5; 76 µs |
| 400,000 | | | 4.2 / 8.7 / 13; 36 µs |

The figures are medians of three runs, and each rate lasted 5 s. The three systems ran on different machines of the same kind.
The limit took 0.74 ms at the median for one edit at a time (`bench/limit/run lone`). [The CSV file](../images/earlier-p99.csv) has every run, and [bench.md](../../bench/README.md#latency-against-load) explains it.

```sh
bench/curve --seconds 5 --launcher BASELINE/tessera
./tessera bench plot --out journal/images/earlier-p99.svg journal/images/earlier-p99.csv
```

### Before and after the work on the data path

The old commit, `09e965d7`, alternated with the new one, `8a9eecc2`. Each cell has all three runs in order, and latencies are in ms. By default only the new commit pins its servers.
The last two columns are from a second machine, with `--warmup 20 --threads 8 --rates "30000 75000 105000" -- --unpinned`.

| | old, default | new, pinned | old, unpinned | new, unpinned |
| --- | --- | --- | --- | --- |
| 15,000/s: p99 | 13 · 12 · 10 | 4.8 · 4.0 · 3.4 | | |
| 30,000/s: p50 | 5.7 · 6.0 · 5.5 | 2.0 · 2.1 · 2.0 | 5.8 · 5.6 · 5.6 | 5.3 · 4.9 · 5.3 |
| 30,000/s: p99 | 21 · 18 · 16 | 6.8 · 9.9 · 7.2 | 21 · 16 · 16 | 13 · 12 · 14 |
| 30,000/s: p99.9 | 34 · 24 · 23 | **34 · 44 · 33** | 42 · 23 · 23 | **30 · 27 · 34** |
| 30,000/s: CPU, µs an edit | 339 · 346 · 329 | **478 · 478 · 474** | 348 · 339 · 338 | 329 · 323 · 330 |
| 50,000/s: p99 | 36 · 38 · 23 | 20 · 20 · 16 | | |
| 75,000/s: p50 | 14 · 15 · 13 | 5.7 · 6.7 · 4.2 | 19 · 12 · 14 | 11 · 9.8 · 11 |
| 75,000/s: p99 | 110 · 268 · 120 | 47 · 55 · 25 | 305 · 169 · 80 | **844 · 104 · 283** |
| 75,000/s: CPU, µs an edit | 234 · 237 · 234 | 207 · 201 · 207 | 240 · 226 · 234 | 192 · 183 · 190 |
| 90,000/s: p99 | 1,532 · 2,163 · 5,997 | 2,392 · 330 · 48 | | |
| 105,000/s: thousands applied a second | 91 · 92 · 93 | 94 · 91 · 98 | 93 · 94 · 93 | 101 · 100 · 96 |
| 105,000/s: p99 | 4,522 · 4,391 · 5,014 | 3,867 · 3,228 · 6,521 | 2,818 · 2,327 · 2,458 | 2,015 · 2,081 · 1,876 |
| seconds that the processors waited for the host | 8 · 5 · 6 | 6 · 19 · 3 | 8 · 2 · 2 | 2 · 1 · 10 |

No run gave a wrong answer or changed a view. The host was shortest of processors in the second pinned run. Only the third went on to 125,000/s, applied 101,600 of them, and needed 50,396 resends.

- **Better:** up to 75,000/s, pinned servers have a median and a p99 of about half the old ones or less. At that rate an edit takes 12% less CPU, or 19% unpinned. Unpinned servers saturate about 8% later; for pinned ones the ranges overlap.
- **Worse:** polling costs pinned servers 41% more CPU at 30,000/s, and 48% at 15,000. The median p99.9 at 30,000/s rose, pinned or not, probably because collections are now rarer and longer.
  The unpinned p99 at 75,000/s was worse in two pairs of three, so **we have not shown that unpinned servers are no worse.**

| target | outcome |
| --- | --- |
| at 30,000/s, a p50 of 2.5 ms and a p99 of 5 ms | the p50 is met (2.0), and the p99 **missed** (7.2) |
| ten minutes at 150,000/s: p99 10 ms, p99.9 50 ms, moves and watchers 25 ms, 100 µs of CPU an edit, 3 GiB a server, no view change | **missed**, since that rate is not carried; at saturation an edit takes 156 µs, and a server up to 2.3 GiB |
| a p99 under 50 ms at 225,000/s | **missed**: the three runs held it up to 75,000, 50,000 and 90,000/s |
| a lone edit's median within twice the limit's | **missed** in [an earlier trial](../experiments/own-cores.md): 1.9 ms against 0.74 |
| three servers carry twice as much on 8 cores each as on 2 | not measured on this code |
| 20 times the best durable peer's rate with 200 groups, and level with it with one | not measured on this code |

**The next bottleneck is still the one protocol thread.** The peak allows it 60 µs an edit, and it took [82 to 95](../decisions/deferred-delivery.md) at saturation, mostly in [cache misses](../experiments/fewer-visits.md) and in [costs per datagram](../experiments/reused-buffers.md).
Below saturation, [the collector's pauses](../experiments/own-cores.md) of 20 to 34 ms decide the tail.

## On separate one-core machines

**In the latest run, 99 machines held every limit. The one run of 800 machines is of older code.** It carried Harborline's peak and hid one server's failure within 0.7 s,
but it did not recover in time from a surge, or from a loss of power under load. The changes that followed have not been run at that size.

These runs used [`bench/fleet`](../../bench/fleet.md): one-core virtual machines in three zones at MTU 1,500, each with Harborline's full load per server,
`pipelined=1` and the design's watchers. Traffic crossed software tunnels that take a quarter or more of each core, and the machines differ in speed by up to a factor of two.
Each column is one run, on a different set of machines. No run gave a wrong answer.

| phase | must hold | 99 servers, `63f505f`, before | 99, `5b052cf` | 99, near `5f0a63c` | 800, `421267c` | 99, `09e965d`, the latest |
| --- | --- | --- | --- | --- | --- | --- |
| edits a second; boards | | 18,560; 2,475 | the same | the same | 150,000; 20,000 | 18,560; 2,475 |
| the machines' floor for one edit: p50; p99, ms | | 3–11; 6–34 | 3–11; 6–34 | 3–5; 12–27 | 4–11; 10–57 | 2–12; 5–37 |
| all ready after a simultaneous start | 60 s | 16 s | 14 s | 26 s | 42 s | 26 s |
| all boards made; by so many clients | 120 s | 21 s; 6 | 22 s; 6 | 15 s; 3 | 53 s; 44 | 17 s; 6 |
| calm: length; edits never applied | 300 s; 0 | 100 s | 300 s | 300 s; 0 | 300 s; 0 | 300 s; 0 |
| calm: p99 of quiet boards, busy boards and moves, ms | 50, 75, 150 | **78, 178, 261** | 42, 67, 129 | **55**, 71, 129 | 42, **125, 163** | 43, 69, 125 |
| calm: the same against 99 servers (the previous column) | 1.5 times | | | | 0.8, **1.8**, 1.3 | |
| calm: views installed | 0 | **787** | 0 | 0 | **158** | 0 |
| calm: datagrams per edit | 6 | **10** | 5.7 | 5.5 | 5.9 | 5.7 |
| calm: CPU of the median machine, measured from outside | | 98% | not taken | 82% | 86% | 77% |
| one server loses power: longest wait | 1 s | | 0.55 s | 0.99 s | 0.69 s | 0.43 s |
| one server pauses for 3 s, three times: longest wait | 1 s | | 0.91 s | 0.93 s | 0.49 s | 0.52 s |
| 1% loss for 30 s: views; p99, ms | 0 | | | 0; 88, 105, 178 | 0; 58, 111, 168 | 0; 60, 83, 145 |
| a zone is cut off for 30 s, and healed: longest waits | 3 s | | **8.3 and 10.2 s** | 2.8 and **3.9 s** | **9.3 and 8.1 s** | 2.5 and 1.7 s |
| three times the load for 30 s: share of the best rate | 80% | | 96% | 99% | 97% | 99% |
| the p99 from 10 s after that | as in the calm | | held | **53**, 60, 111 | **over 1% waited for ever** | 37, 56, 118 |
| all lose power: the backlog is gone after | 90 s | | **144 s** | **96 s** | **not while the load lasted (124 s)** | 63 s |
| boards whose final state was compared, and matched | all | 2,475 | 2,475 | 2,475 | 14,924 | 2,475 |

About the latest run:

- It followed the changes for [saturated servers](../experiments/goodput.md), [late boards](../experiments/late-boards.md) and [placement by load](../experiments/placement-by-load.md).
  It ran **once**, and its machines were a little less busy than those of the run before, so part of the gain may be theirs. No edit was dropped or left unconfirmed in any phase. The loss of packets lasted only 21 s.
- Of the aims beyond these limits, it met only those for the boards' making and for the p99 under loss. The surge was carried whole, at 55,657 edits a second and 3.1 datagrams each.
- `torture load` recorded a small load through all servers from the single loss of power onwards, and was given the list of faults. It kept 27 of the 28 checks that it exercised, among them the minority's refusal.
  **REFUSALS_END broke 10 times,** in the cases shown for up to 6 s, about 35 s after the power returned.
- Restarts are slow there. Two servers whose logs we read needed 15 and 23 s to listen, and the second needed 20 s more until all of its boards were at work.
- After the surge, 35 views were installed in 28 s without a fault. The recorder's new boards or moves for load may explain them, but we did not check.

After the work on the data path, `8a9eecc` ran once on 33 such machines, with two minutes of calm and without the loss of packets or the surge. It held the limits of all those phases, and gave no wrong answer:

| calm: p99, ms; views; datagrams; CPU of a server for each edit | one server loses power; pauses | a zone is cut off; healed | backlog after all lose power |
| --- | --- | --- | --- |
| 24, 37, 63; 0; 5.7; 1,345 µs | 0.65 s; 0.46 s | 1.3 s; 0.9 s | 35 s |

The 99 machines had needed 1,211 µs, but they were other machines with busier boards, so this neither shows nor rules out a cost to one-core servers. The 33 took 9 to 22 s to listen after the loss of power.
The recorder kept all 27 checks that it exercised, which did not include REFUSALS_END.

About the run of 800:

- **In the calm** the p99 kept falling as the JVMs warmed up. In its last two minutes it was 39, 96 and 136 ms, with no view.
- **A few dozen edits of the calm waited for 3 to 94 s,** and one waited 14 s during the loss of packets. The platform reported missing links to up to eight machines, and one of those suspected 3,930 times that a peer had failed.
  We presume that these edits were moves that crossed such a link, but did not trace them.
- **After the surge,** ten of the 44 load machines still had a backlog when the power was cut, 40 s later. One of them got under a tenth of its rate.
- **After the loss of power** the fleet confirmed 103,000 edits a second, clients resent 6.3 million times, and the generator gave up on 3.3 million edits. Many servers recovered only after the load had stopped.
  The generator does not compare a board that has an edit of unknown outcome, which left out 5,076 boards.
- `torture load` recorded a small load through 50 of the servers during the faults. It kept all 24 checks of correctness that it exercised, and found **ANSWER_TIME and REFUSALS_END** slow.
  It had no list of the faults, so it did not judge the minority's refusals, and it counted requests to dead servers as late. The run at `5b052cf` did judge and keep the minority's refusal.

About the earlier runs of 99:

- The third ran the code of `5f0a63c` before a rebase. It found REFUSALS_END slow after the loss of power, as did the second. Files were copied to its servers during the surge.
- The backlog's figures flatter the system. The generator drops new edits beyond 100,000 open on one thread; 169,077 and 21,650 edits were never confirmed.
- **The set of machines matters more than any of the last changes.** Over ten shorter trials of the zone's return, the longest wait was between 0.9 and 6.8 s. Over nine losses of power, the backlog took from 17 s to more than 77 s.
  [The journal](one-core-recovery.md) has every trial, and what is known of the causes.

[An earlier entry](fleet-on-real-machines.md) says what the changes up to `5b052cf` bought.

## 800 and 3,200 simulated one-core machines

These are runs of [`./tessera simulate starved`](../../testing/sim/README.md#one-core-machines), each on seed 1 alone. All times are simulated, and the model's latencies are not predictions.
"In" is the datagrams that reach the average seed in a second, in the worst interval of output. The seeds are the directory's members, and also hold boards.

| scene | must hold | 800 servers | 3,200 servers |
| --- | --- | --- | --- |
| A. All start within 5 s: ready after `init`, within | 60 s | 10 s | 35 s |
| A. In, at most | no higher at 3,200 | 547 | **883** |
| A. In, once all seeds have been met | no higher at 3,200 | 37 | 37 |
| B. 26 clients make 25 boards for each server, within | 120 s | 25 s | 55 s |
| B. In, at most | no higher at 3,200 | 857 | **1,174** |
| B. Then 3 s of calm at the full load: edits/s | all | 150,000 | not run |
| B. Calm: p99 of quiet boards, busy boards and moves, in the worst second, ms | 50, 75, 150 | 21, 33, 75 | |
| B. Calm: datagrams per edit; views; in | 6; 0 | 6.0; 0; 1,151 | |
| C. With only 5 boards for each server, made by warm JVMs: in, at most | no higher at 3,200 | 1,362 | 1,231 |
| C. Then 2 s of calm: edits/s | all | 121,000 | 486,000 |
| C. Calm: p99, ms | 50, 75, 150 | 19, 28, 70 | 19, 30, 74 |
| C. Calm: datagrams per edit; views | 6; 0 | **6.7**; 0 | **6.8**; 0 |
| C. Calm: in | no higher at 3,200 | 1,276 | 756 |

```sh
./tessera simulate starved --scene join --servers N --seconds 70                                    # A
./tessera simulate starved --scene boards --servers N --pipelined --seconds 120 --calm-seconds 3    # B
./tessera simulate starved --scene boards --servers N --pipelined --seconds 12 --calm-seconds 2 \
  --boards-each 5 --cold 1 --every 2                                                                # C
```

- **The calm lasts seconds, not five minutes,** and at 3,200 servers it has 81% of the full load, because C omits the quietest boards. B at that size nearly filled a heap of 28 GB
  (`TESSERA_JAVA_OPTS=-Xmx28g`), and was stopped once its boards existed. The other runs with boards checked every answer, watcher and replica.
- **The seeds' traffic is not level in A and B,** though it grows far less than the fleet. In A, a server cannot know how many others start with it. In B, the larger fleet made boards faster:
  up to 2,054 a second, against 1,245. In the calm, most of a seed's traffic is for the boards that it happens to hold.
- B ran before the last two changes to joining, which touch only servers that have not registered or whose keepers fail.

Harsher starts and two faults were run with 800 servers only. Both faults had 20,000 boards and **5% of the load** (`--pipelined --load 0.05 --no-watchers`).

| options | outcome | in, at most |
| --- | --- | --- |
| `--scene join --start-seconds 55 --first-packet-millis 5000 --cost 2` | all ready within 20 s of `init` | 583 |
| `--scene join --start-seconds 20 --first-packet-millis 8000 --cost 2.5` | all ready within 20 s | 563 |
| `--scene join --first-packet-millis 3000 --seed-cost 4` | all ready within 25 s | 790 |
| `--scene heal --fault-seconds 20` | the longest wait was 0.8 s at the cut, and 0.4 s after the healing | 707 |
| `--scene power --fault-seconds 5 --start-seconds 20` | all were ready, and the backlog gone, within 5 s of the last start; the busiest machines dropped datagrams | 1,151 |

[The journal](../decisions/cold-start.md) says what these runs found.

**A loss of power at the full load** ran once, with 800 servers at `09e965d`: `--scene power --servers 800 --pipelined --fault-seconds 5 --seconds 70`. We stopped it after 45 simulated seconds, which had taken 45 minutes, so its final comparison did not run.
The backlog had fallen from 1,470,000 to 823,000 edits 35 s after the power returned, and was falling by 41,000 a second. But 221 servers were still not ready, and an edit took 10 datagrams.
So that fleet was recovering, and **we have not shown that it finishes within 90 s.**

## On one machine, this work cost speed

**The work for one-core machines made one machine slower.** This section predates [the work on the data path](#before-and-after-the-work-on-the-data-path), which has not been run beside `6a7a74d`.
These are nine servers on one 32-core machine, in three alternating runs of
`./tessera bench --workload quick --set warmup=20 --set seconds=10 --threads 8 --unpinned --scale 0.2` (or `0.5`), with the later generator for both.
No run gave a wrong answer, changed a view or needed a resend.

| | `6a7a74d` | `a86f423` |
| --- | --- | --- |
| 30,000/s: quiet p50, ms | 5.1 · 4.5 · 5.0 | 5.8 · 6.2 · 5.8 |
| 30,000/s: quiet p99 | 12.9 · 11.1 · 12.5 | 15.9 · 17.4 · 15.5 |
| 75,000/s: applied a second | 75,008 · 75,025 · 75,041 | 75,887 · 75,007 · 73,972 |
| 75,000/s: quiet p50 | 10.6 · 8.6 · 9.1 | 30 · 18 · 19 |
| 75,000/s: quiet p99 | 64 · 52 · 65 | **871 · 169 · 502** |
| 75,000/s: protocol thread, µs an edit | 97 · 94 · 96 | 105 · 107 · 109 |

At 75,000/s the protocol thread has 120 µs for an edit, so a few percent decide the tail. Creating the boards had [moved their tokens off the seeds](../decisions/tokens-after-creation.md), and `3a618b98` stopped that.
In three more alternating runs at 75,000/s it had a quiet p99 of 113, 95 and 117 ms and took 101 µs each time, against 475, 58 and 63 ms and 92, 98 and 98 µs for `6a7a74d`. The host was short of processors for the first pair.
[The journal](../decisions/admission.md#what-made-one-machine-slow) has the other causes that are known. The launcher's compiler options cost both versions time, and
[stay for the sake of failovers](../experiments/collector.md#what-the-compiler-options-cost): even with them, a paused server made edits wait 1.9 s at 50,000/s, against a target of 1 s.

An earlier comparison, on another machine and with 15 s after 30 s of warm-up, was much worse. At 75,000/s the p99 was 276 to 1,521 ms for `6a7a74d`, and **7 to 10 s** for the later code,
with up to 137,346 resends. Its command lacked `--unpinned`, and the generator's default had just become two pinned cores for each server, on which no worker thread runs.
That is no longer the default. In three other earlier runs, with the worker, the later code had a p99 of 290, 250 and, on a host that was short of processors, 12,231 ms.

`--workload overload`, cut to a surge of 14 s and with the client's send window taken out of the generator, ran once with admission control and once without:

| | must hold | with | `no-admission.patch` |
| --- | --- | --- | --- |
| confirmed, of the best rate | 80% | **76%** of 35,520/s | 37% of 27,293/s |
| p99 until a refusal; p99 of modest subjects | 100 ms; 500 ms | 56; 391 | 1,130; for ever |
| views; p99 back after | 0; 5 s | 0; 1 s | 0; never |

With the generator as it is, the excess waits in the client's windows, which counts as latency: 58% were confirmed, and the two p99 were 7,012 and 913 ms.

The figures below are all from before this work.

## On one machine

**Tessera does not carry Harborline's peak.** On one 32-core virtual machine (AMD EPYC, Java 25), with nine
servers and the generator side by side and syncs and encryption on, the p99 is 11 to 13 ms at a fifth of the peak,
and 70 to 77 ms over five minutes at half of it. Offered the whole peak, it applies 104,000 edits/s. No run gave a wrong answer.
Such machines differ by 20% and more, so compare only runs made side by side.
[failures-of-scale.md](failures-of-scale.md) has the plots.

Commit `ce30560` against the baseline, alternately, for 15 s at 30,000 edits/s; all three runs of each:

```
./tessera bench --workload quick --set warmup=30 --set seconds=15 --scale 0.2 --threads 6 [--launcher BASELINE/tessera]
```

| | baseline | `ce30560` |
| --- | --- | --- |
| quiet boards, p50, ms | 15.5 · 10.7 · 11.2 | 5.0 · 4.6 · 4.9 |
| quiet boards, p99 | 167 · 236 · 330 | 12.5 · 10.9 · 11.8 |
| quiet boards, p99.9 | 364 · 445 · 702 | 18.3 · 16.8 · 17.5 |
| busy boards, p99 | 172 · 196 · 413 | 12.7 · 11.1 · 12.0 |
| moves, p99 | 523 · 622 · 734 | 26.0 · 23.0 · 25.2 |
| until watchers see it, p99 | 227 · 254 · 552 | 20.7 · 19.3 · 20.1 |
| the floor for one edit, p99 | 3.0 · 2.1 · 2.4 | 1.4 · 2.0 · 1.8 |
| server CPU per edit, µs | 568 · 574 · 567 | 325 · 307 · 319 |
| largest server, MiB resident | 2,964 · 2,927 · 2,853 | 2,105 · 2,068 · 2,044 |

At this rate the older `54f9038` had shorter waits (p50 3.4 to 3.6 ms, p99 8.3 to 8.9) for more CPU (360 to 378 µs).
That was on another such machine; the two have not been run side by side.

The targets are set at 150,000 edits/s. These are single runs of `ce30560`, **at lower rates**:

| figure | must reach | measured | in | |
| --- | --- | --- | --- | --- |
| p99, quiet and busy boards | 10 ms | 70 and 77 | `targets --scale 0.5 --threads 8`: five minutes at 75,000/s | missed |
| p99.9 | 50 ms | 231 and 279 | the same | missed |
| p99 of moves; until watchers see it | 25 ms | 167; 119 | the same | missed |
| server CPU per edit | 100 µs | 224 | the same | missed |
| memory of a server | 3 GiB | 2,445 MiB | the same | held, at half the load |
| highest rate with p99 under 50 ms | 400,000/s | under 75,000 | the same | missed |
| longest wait, a server killed; returning | 1 s | 1,073 ms; 397 | `kill-at-peak --scale 0.333`, cut to 32 s | missed |
| the same, paused | 1 s | 782 ms; 309 | `pause`, cut to 18 s | held, at a third of the load |
| a lone edit's median | 2.5 floors | 4.6 (2.3 ms) | `lone`, cut to 15 s, at `e871dad`, on a busy host | missed |

- **The five minutes** had a p50 of 9.5 ms. Every ten seconds held one second with a p99 over 60 ms. Once, in the
  fourth minute, that was 690 ms; the longest wait of an edit was 1.5 s. The servers installed 5,307 views, though no fault was made.
  We have not traced either.
- **The whole peak**, for 20 s with `--threads 10`: 104,444 edits/s were applied, at 167 µs each, and 1,045,191 edits were still
  unanswered at the end, so 95 boards went unchecked. The generator took 9.9 cores, and 27 of the 32 were busy.
- **From cold** (`cold --scale 0.333`, cut to 20 s), the p99 was 514 ms in the first second, 179 in the next, and
  23 to 50 after that. The longest wait was 872 ms.
- `rolling` has not been run at this scale.

Short runs look better than the long one. Single runs of 15 s, at the parent of `9d7981c`:

| edits/s | quiet boards' p50 / p99 / p99.9, ms | CPU per edit, µs |
| --- | --- | --- |
| 50,000 | 5.5 / 15.5 / 22 | 235 |
| 75,000 | 8.7 / 36 / 52 | 212 |
| 100,000 | 12.8 / 94 / 191 | 179 |
| 100,000, with the data in memory | 9.6 / 33 / 45 | |
| 100,000, on another machine, with a young generation of 64 MiB | p99 14,000 | |

**The next bottleneck is the one protocol thread.** The peak allows it 60 µs an edit. At 100,000 edits/s it takes 75 and is
83% busy; the gateway takes 46, the worker 27, the sender 9, the collector 9 and the log 6. After it comes the machine:
at that rate 23.5 of the 32 cores are busy, 6.1 of them with the generator.

## The failures of scale

**Seven of twelve workloads hold all their limits on real processes; five miss one.** One run each, at 50,000 edits/s
(`flush` at next to none), of `e871dad` (`pause` of `ce30560`), with
`./tessera bench --workload NAME --threads 6 --set warmup=30 --set faultAt=8` (8 threads for `crowd`, 10 s of warm-up for `flush`).
**Every run was cut short**, to the `seconds` shown. No answer was wrong. The calm p99 under load, moves included, was
20 to 26 ms, but for `mute`.

| workload | seconds | held | missed |
| --- | --- | --- | --- |
| `crowd`, for 20 s of 40 | 30 | tokens spread in 2 s (limit 10) | bystanders' p99 rose 11.7 times (2) |
| `pause` | 18 | no view change where it followed; 1.79 where it sequenced (2); longest wait 782 ms (1,000) | |
| `flap`, 6 pauses of 12 | 68 | no view change after the first pause's (1%) | |
| `flush` | 16 | 0.54 syncs a board (1) | 3.21 datagrams a board (1) |
| `stalled-disk` | 24 | longest wait 1,004 ms (2,000) | |
| `deaf` | 24 | | longest wait 2,277 ms (2,000) |
| `mute` | 24 | | longest wait 4,751 ms (2,000) |
| `slow-receiver`, for 90 s of 300 | 130 | 51.2 MiB kept for resending (64); bystanders' p99 1.32 times (2); caught up in 24 s | |
| `loss-burst` | 18 | 1.44 times the calm bytes (2); p99 back at once (2 s) | |
| `loss-1`, for 15 s of 40 | 25 | no view change; p99 1.03 times (3) | |
| `loss-5`, for 15 s of 40 | 25 | no view change; p99 1.14 times (10) | |
| `wiped` | 75 | whole in 28 s (60) | bystanders' p99 rose 2.75 times (2) |

- In `mute` the host was short of processors: the machine's waited 217 s in all for them, the calm p99 was 67 ms, and the
  generator ran up to 0.9 s late. In `deaf` they waited 59 s, and in the others 13 s at most. Both stand as misses.
- `crowd` was not carried: 68,000 of 94,000 edits/s were applied, 292,753 edits were never answered, and the generator fell 17 s behind.
- `pause` holds narrowly. The same pause cost 1,114 ms in `flap`, and after the fourth an edit waited 1.1 s again.
- In `slow-receiver` the longest wait, which has no limit there, was 9.4 s. Its 51 MiB after 90 s do not show that five minutes stay under 64.

With a defence taken out of `ce30560` (the patches in `bench/undefended`), one run each:

| patch | workload | with the defence | without |
| --- | --- | --- | --- |
| `drop-silent-followers` | `pause` | 0 followed boards change view; 18,163 views; longest wait 782 ms | 7,618; 90,126; 2,343 ms |
| `no-balancing` | `crowd`, for 14 s | tokens spread in 2 s; 69,000 to 80,000 edits/s applied; bystanders' p99 11.7 times | never; 62,000 to 68,000; 9.5 times |
| `no-congestion-window` | `loss-burst` | 1.44 times the calm bytes; longest wait 104 ms | 1.44 times; 150 ms |

So only the first shows its worth in full here. The other patches, and `narrow-link`, have not been run at this scale.
[slow-servers.md](../decisions/slow-servers.md) has four defences on and off at a smaller size.

## The baseline

The first whole version is commit `f101b6194521`. No speed work came before it, and
it shows: **it carries about a fifth of Harborline's peak, and collapses under the whole of it.** No run
gave a wrong answer. Later versions are measured against it with the same commands.

Nine servers and the generator shared one otherwise idle 32-core virtual machine (AMD EPYC, Java 25),
with syncs and encryption on, 20,000 boards and 6,000 connections. The floor for one durable,
majority-confirmed edit was 0.3 to 0.5 ms, and 1.8 to 2.7 ms at p99. Each cell gives all three runs, in
the order made. [bench.md](../../bench/README.md) says what the figures mean.

| `./tessera bench …` | `--scale 0.1 --set seconds=60` | `--scale 0.2 --set seconds=60` | `--set seconds=20 --set drain=10` |
| --- | --- | --- | --- |
| offered, edits/s | 15,000 | 30,000 | 150,000 |
| applied, edits/s | 14,995 · 15,007 · 15,003 | 25,136 · 29,996 · 29,992 | 6,907 · 6,202 · 6,800 |
| quiet boards, p50, ms | 2.4 · 2.4 · 2.9 | 5,628 · 8.9 · 31 | for ever |
| quiet boards, p99 | 49 · 96 · 1,587 | 20,988 · 214 · 472 | for ever |
| quiet boards, p99.9 | 98 · 238 · 1,981 | 26,739 · 650 · 1,179 | for ever |
| busy boards, p99 | 50 · 95 · 1,587 | 26,935 · 241 · 720 | for ever |
| moves, p99 | 86 · 170 · 1,936 | 23,118 · 582 · 1,192 | for ever |
| until watchers see it, p99 | 53 · 96 · 1,631 | 28,115 · 352 · 995 | 28 s or more |
| generator's lateness, p99 | 15 · 69 · 1,520 | 11,485 · 1.3 · 9.7 | 192 · 252 · 135 |
| server CPU per edit, µs | 925 · 922 · 1,034 | 712 · 565 · 583 | 2,578 · 2,900 · 2,730 |
| datagrams per edit | 7.9 · 7.9 · 6.9 | 1.1 · 2.6 · 1.6 | 5.6 · 5.8 · 6.3 |
| largest server, MiB live | 970 · 813 · 820 | 1,197 · 1,045 · 1,056 | 1,705 · 1,587 · 1,729 |
| largest server, MiB resident | 3,077 · 2,557 · 2,700 | 3,900 · 2,821 · 3,022 | 4,109 · 3,961 · 4,335 |

The generator's lateness is part of every wait, and in the two worst runs below the peak it is much of
the wait. In the first at 30,000/s the host was also short of processors. For the third at 15,000/s we
have no explanation.

### Making boards, and leaving them idle

| | goal | measured, in 12 runs |
| --- | --- | --- |
| 20,000 boards on 9 servers are made in | 60 s | 11.5 to 18.1 s |
| idle with 50 to 200 calls each, a server uses | 5% of a core | 1.3 to 3.0% |
| and holds, heap and off-heap | 1 GiB | 589 to 861 MiB live; 2.4 to 2.8 GiB resident |

### When a server is killed

The goal is that a board takes edits again within 1 s. **With 20,000 boards that is missed more often than
met.** These are the longest waits of any client, its own reconnecting included, when a server that
sequences about 2,200 boards is killed at 1,500 edits/s, soon after the cluster's start:

```
./tessera bench --scale 0.01 --set connections=600 --set minCalls=10 --set maxCalls=20 \
    --set idle=1 --set warmup=10 --set seconds=8 --kill 2 --fault-for 5 [--set movesPercent=0]
```

| longest wait, ms | single-board edits | moves |
| --- | --- | --- |
| without moves | 762 · 1,606 · 1,376 | |
| with 5% moves | 1,315 · 1,363 · 1,058 | 2,834 · 2,712 · 1,031 |

With 6,000 connections and full boards (`--scale 0.01 --set idle=10 --set warmup=10 --set seconds=25
--kill 5`) the longest were 2,572, 2,621 and 754 ms, and 1,769, 1,516 and 492 ms while the server returned;
the generator was up to 0.7 s late in those. With 24 boards, over 517 faults of a long
[torture](../../testing/torture/README.md), a majority took edits again after 0.79 s at p99, and twice after 1.5 s.

Noticing the silence takes 375 ms. We have not yet found where the rest goes.

### Its profile

One ten-second profile at 30,000 edits/s, on another machine, showed no method above 5%. The protocol
thread was about 70% busy, the collector stopped it for 20 ms three times a second, and the compiler was
still at work a minute after the start. Under overload it looks as if resends crowd out useful work.

## Beside the peers: `b7cd8d86`

With 200 groups and a p99 under 10 ms, `b7cd8d86` sustains **1.5 to 2 times** the rate of the best durable peer, whose peak is higher. The goal is 20 times. Later code has not been measured.
Each pair ran alternately, three times each, on a quiet 32-core virtual machine, with three servers and default settings.

```sh
bench/peers/run SYSTEM 200 -Dwarmup=20 -Dstep=2
```

The rates are in thousands of writes a second, and the rungs are coarse. The first two columns are one comparison, and the last two another.

| | SOFAJRaft, shared log | `b7cd8d86` | `b38d203` | `b7cd8d86` |
| --- | --- | --- | --- | --- |
| p99 within 10 ms | 15 · 15 · 20 | 30 · 30 · 30 | 75 · 75 · 30 | 30 · 30 · 30 |
| p99 within 50 ms | 30 · 30 · 30 | 50 · 50 · 50 | 100 · 150 · 150 | 50 · 50 · 50 |
| peak | 90 · 150 · 149 | 81 · 86 · 114 | 166 · 187 · 177 | 105 · 96 · 79 |
| slowest group after a kill, s | 2.3 · 2.7 · 2.3 | 0.35 · 0.22 · 0.34 | 0.25 · 0.26 · 0.26 | 0.29 · 0.34 · 0.36 |

Tessera has become slower since `b38d203`, for [three reasons](../experiments/default-settings.md#the-loss-since-b38d203).

## Beside the peers: `b38d203`

The rest of this page is about commit `b38d203`, with Java 25, on **16 cores of a 32-core virtual machine**. Other work, a torture and builds,
kept 6 to 16 of the other cores busy (11 on average) and used the same disk. Each figure is from one short
run, and runs differ by up to 2 times. The floor for a durable edit was 0.25 ms, and 0.39 ms at p99.

## Side by side

Three servers, three replicas, 150-byte writes, and one client for all. [The harness's page](../../bench/peers/README.md)
has the method and everybody's settings. The rows ran one after another within 16 minutes.

```sh
cd bench/peers
taskset -c 0-15 ./run limits floor
taskset -c 0-15 ./run tessera 200 -Dwarmup=20      # and so for each row; Ratis with -Delection.ms=1000
```

| system | groups | writes/s, p99 ≤ 10 ms | p99 ≤ 50 ms | peak | CPU µs/write there | slowest group after kill -9, s | idle cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Tessera** | 200 | **100,000** | **150,000** | **335,000** | **19** | **0.23** | **0.05** |
| SOFAJRaft, shared log | 200 | 15,000 | 30,000 | 74,000 | 184 | 2.26 | 1.39 |
| SOFAJRaft | 200 | 5,000 | 20,000 | 86,000 | 148 | 2.56 | 1.89 |
| Ratis | 200 | 5,000 | 10,000 | 29,000 | 478 | 3.84 | 0.54 |
| **Tessera** | 1 | 75,000 | 75,000 | 162,000 | 24 | **0.20** | 0.03 |
| SOFAJRaft | 1 | 150,000 | 150,000 | 479,000 | 12 | 1.64 | 0.03 |
| etcd | 1 | 30,000 | 50,000 | 58,000 | 150 | 1.42 | 0.05 |
| JGroups, **not durable** | 1 | 600,000 | 600,000 | 770,000 | 11 | 1.32 | 0.01 |

Ratis with one group was not run.

| with p99 under 10 ms | must reach | aim for | measured | |
| --- | --- | --- | --- | --- |
| 200 groups | 20 times the best durable peer | 50 times | 6.7 times | **missed** |
| one group | level with the best durable peer | ahead of JGroups | half of it, and an eighth of JGroups | **missed** |

- **The shared log is the real rival.** The target takes 20 times its rate, or 300,000 writes a second. SOFAJRaft as it
  ships is nearer to it than the table says: its p99 was 10.8 ms at 20,000, between two rungs that failed badly.
- **The rungs are coarse, and last 3 s.** With 200 groups Tessera's p99 was 7.9 ms at 100,000 and 23 ms at
  150,000. With one it was 7.0 ms at 75,000 and 67 ms at 100,000.
- **Under a moderate load the libraries answer sooner.** At 15,000 writes a second over 200 groups, the median is
  2.6 ms for Tessera and 1.8 ms with the shared log. At 50,000 in one group it is 3.3 ms against SOFAJRaft's 1.4.
- **Past its limit, Tessera confirms less.** Offered 300,000 a second over 200 groups, it confirmed 168,000; offered
  150,000 in one group, 77,000. The client resends what is refused after 20 ms. The peaks are from the closed loop.
- **SOFAJRaft's row for one group is its second run.** Stalls of over 100 ms on two rungs in a row ended the first
  ladder at 2,000 a second, though its peak was 516,000. The second had such stalls too, and its median was
  still 2.1 ms at 300,000, so the row may understate it. We did not find out whether they were its own or the disk's.
- **The client was the limit at first.** It woke a writer for nearly every write, and Tessera's row stopped at
  75,000, with a peak of 123,000 and only 630 of a possible 10,000 writes in flight. Its writers now rest 0.2 ms after
  each batch, for every system but etcd, which has its own client. All the rows above were run after that change.

Tessera also does more for a write: JSON, tokens, encryption, a real application, hashes and snapshots.

## One, two and four cores a server

Three servers, each pinned to cores of its own, under the peak's mix with moves and watchers. Every answer was
checked, and none was wrong. **Eight cores each were not run:** 24 and the generator's do not fit into 16.

```sh
cores() { taskset -c "$1" ./tessera bench --workload cores --set rungSeconds=6 --out "runs/$2" "${@:3}"; }
low=(--set warmup=50 --set 'ladder=5000 10000 15000 20000 30000 40000 60000 80000 120000')
high=(--set warmup=25 --set 'ladder=20000 40000 60000 80000 100000 120000 140000 160000')
cores 0-5  1-core  --set coresEach=1 "${low[@]}" &
cores 6-15 2-cores --set coresEach=2 "${low[@]}"; wait
cores 0-15 4-cores --set coresEach=4 "${high[@]}"
cores 0-15 4-cores-one-thread --set coresEach=4 "${high[@]}" --server-java-opts=-Dtessera.oneThread=true
./tessera bench plot --out cores.svg runs/*core*
```

![p99 against load, for 1, 2 and 4 cores a server](../images/cores.svg)

| cores each | edits/s, p99 under 50 ms | p99 there, ms | most applied in a rung, a second | cores that a server used then | CPU µs/edit then |
| --- | --- | --- | --- | --- | --- |
| 1 | 20,000 | 29 | 31,000 | 0.9 | 87 |
| 2 | 20,000 | 31 | 71,000 | 1.5 | 64 |
| 4 | 60,000 | 38 | 82,000 | 2.0 | 75 |
| 4, with `oneThread` | 60,000 | 46 | 82,000 | 1.6 | 60 |

- **A second core doubles what a server can apply, and two more add a seventh.** Of four cores it uses two.
- **The worker thread bought no rate here.** It has [since been removed](../decisions/deferred-delivery.md). `oneThread` kept its work on the protocol's thread. With the worker, the
  p99 was 38 ms against 46 at 60,000 a second, and 1.4 s against 3.4 at 80,000, for a fifth more CPU. One pair of runs
  cannot tell those waits from noise.
- **The p99 of two cores is in doubt.** They kept up with 60,000 a second, but with a p99 of 170 to 610 ms from 30,000
  on. At 30,000 the generator was itself 31 ms late at p99, and we did not trace the rest.
- **The generator was short of cores in all four runs.** It had three or four, and was starved for 13 to 15% of the
  time. Its lateness is part of every wait; with four cores a server it was at most 1.3 ms at p99 up to 60,000 a second.
