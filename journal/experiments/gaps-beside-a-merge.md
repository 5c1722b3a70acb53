# Why nine servers had become slower, and what did not help

**Decision:** Lanes that have their own cores leave no gaps on their links, and the generator starts fewer threads. **Status:** holds, but the gain is probable and not proven, and every target of speed is missed.

## The problem

On a disturbed host, `3c4678c0` had waited four times as long at 110,000 edits a second as `946b5ec5` had on a calm one. So the two took turns on one 32-core virtual machine (AMD EPYC), each with its own generator, and with steps of 8 s.
A script read each thread's `schedstat` every second. *Withheld* is the core-seconds for which the machine waited for its host. Each cell has the p50 and p99 in ms, and in brackets the generator's lateness: its p99 in the worst second.

| | withheld | 30,000/s | 75,000/s | 110,000/s | 130,000/s | generator's threads that waited for a core, at 30,000/s |
| --- | ---: | --- | --- | --- | --- | ---: |
| `946b5ec5` | 29 | 2.19; 11 (11) | 6.2; 29 (17) | 12; 57 (11) | 227; 1,679 (465) | 16 |
| `3c4678c0` | 63 | 2.35; 9.3 (2) | 8.9; 33 (8) | 42; 352 (109) | 319; 745 (717) | 8 |
| `946b5ec5` | 9 | 1.86; 9.8 (21) | 5.2; 32 (24) | 13; 98 (43) | 40; 179 (188) | 16 |
| `3c4678c0` | 2 | 2.06; 6.1 (1) | 5.0; 25 (18) | 14; 75 (63) | 41; 285 (281) | 11 |
| `946b5ec5` | 1 | 1.66; 6.6 (1) | 3.2; 20 (1) | 7.3; 28 (2) | 40; 274 (262) | 0.7 |
| `3c4678c0` | 3 | 2.06; 10 (10) | 5.4; 33 (32) | 39; 289 (301) | 430; 1,343 (1,417) | 12 |

There were three causes.

- **The generator.** In five runs, a dozen of its threads queued for the one core that its drivers leave, and its lateness was about as large as the p99. The JVM had started compilers and collectors for 32 cores. We did not record which of the two they were.
  It now starts fewer of both, and pins its drivers only near the end of the warm-up. The queue did not come back in the trials below, nor in one more run without this change. **This is no gain of the servers.**
- **The front log's thread** takes 2.0 cores, most of which the lanes used to spend, and an edit waits 0.1 to 0.4 ms longer for its own disk at 30,000/s. That is the price of [a lane that a frozen disk cannot block](writer-beside-the-lanes.md).
- **A merge of the history** had begun by the step of 110,000/s, and took the archive from 0.6 cores to 1.6. All 18 lanes merge at once, since they start together. The code of a merge has hardly changed, and a merge comes after every 32 packs. So the older runs probably ended before their first, and flattered the servers. We did not count their packs.

The archive and the compiler count towards the load of the shared cores. During a merge that load passes 75%, so the lanes stop polling. Beyond 85% they used to leave gaps of up to 5 ms on their links, although they had time themselves.

## Switches in running servers

[The switches](patches/gap-switches.diff) changed every 3 s, in random order. Each figure is the p50 or the p50;p99 of one window's last 2 s. The first series had gaps as its default, and the second did not. The hosts withheld 115, 12, 3 and 3 core-seconds from the four runs.

| 110,000/s | first series | second series |
| --- | --- | --- |
| gaps, as it was | 25;106 · 46;341 · 21;89 · 49;122 | 9.3;29 · 10;43 · 9.3;29 · 8.0;21 |
| no gaps, and turns of at most 1.2 ms | 9.7;31 · 11;99 · 8.7;22 · 9.4;35 | 15;46 · 11;49 · 13;35 · 9.3;29 |
| gaps of at most 2 ms | 11;211 · 17;121 · 11;156 · 178;612 | |
| gaps, but background threads are not load | 14;138 · 32;93 · 15;64 · 44;129 | |
| the front log rests for 1 ms instead of 0.5 | 9.7;30 · 126;674 · 9.0;27 · 8.4;24 | 12;70 · 10;54 |

**The second series did not repeat the first one's gain.** At 125,000/s it had 11 and 55 ms with gaps, and 17 and 68 without. Near saturation a window depends more on what the servers happen to be doing than on its switch, and passes its backlog to the next.

| p50 at 75,000/s | first series | second series |
| --- | --- | --- |
| as it was | 8.1 · 5.9 · 6.6 · 4.3 | 6.3 · 4.6 · 4.6 · 4.1 |
| background threads are not load | 7.7 · 5.7 · 4.5 · 4.4 | 4.2 · 4.1 · 4.0 · 3.5 |
| lanes never poll | 11 · 6.4 · 5.9 · 5.3 | |
| the log's writers have slices of 0.1 ms | | 6.4 · 4.0 · 5.6 · 3.8 |
| that, and the lanes of 1.5 ms | | 6.3 · 4.2 · 4.4 · 3.6 |

Leaving out the background threads keeps the lanes polling, and gains about 0.6 ms here. But they would then poll at 110,000/s too, where it costs a tenth more CPU, and the shared cores' load hardly differs between the two rates. We left it out.

These changed nothing that we could see: skipping the check of the files after each write, no rest between writes, a later start of pacing, and four threads for a collection instead of eight.

## Unpinned servers are still slower

| p50;p99, two windows pooled | 30,000/s | 75,000/s | the same, if lanes send their own datagrams |
| --- | --- | --- | --- |
| as they are | 3.3;34 | 38;258 | 22;198 |
| with the heap, pages and cards of pinned ones | 3.1;26 | 68;526 | 16;154 |
| beside a pinned generator, on a host that withheld 200 s | 7.7;22 | 43;298 | 36;670 |

In the first two rows the generator was unpinned too, and its lateness was half of the p99 at 30,000/s and most of it at 75,000.
At 75,000/s seven cores were idle while eleven threads waited for one. So we suspect Linux's placement of threads that wake on a busy machine, which a server with a machine to itself may not meet. Sending on the lane again had the better median, and was again not tried with spare cores.

`Archive.noteAges` was the earlier suspect. It saved every stream of a lane in one turn, a minute after the start, which is when these runs begin to measure. It now saves 16 in every 10 ms. The table has that change, so it was not the cause, and its gain was not measured by itself.

## The final runs

These used the command in [performance.md](../../docs/performance.md#nine-servers-on-one-machine), and the newer commit's generator for both versions. Each half of the table is one machine, in the order of its runs. None was left out, though five had a disturbed host.

| p50; p99 in ms | withheld | 30,000/s | 75,000/s | 110,000/s | 150,000/s | applied of 150,000 | µs an edit there |
| --- | ---: | --- | --- | --- | --- | ---: | ---: |
| `3c4678c0` | 14 | 2.29; *479* | 5.8; 25 | 18; 246 | 528; 1,425 | 133,814 | 181 |
| `866714a6` | 13 | 2.18; *48* | 5.1; 20 | 10; 37 | 602; 1,589 | 128,794 | 182 |
| `3c4678c0` | 52 | 2.43; *627* | 5.6; 27 | 15; 65 | 676; 1,475 | 130,190 | 181 |
| `866714a6` | 58 | 3.17; *167* | 6.5; 30 | 16; 65 | 696; 1,483 | 130,339 | 183 |
| `3c4678c0` | 59 | 2.38; 12 | 5.7; 25 | 21; 92 | 893; 1,999 | 128,229 | 185 |
| `866714a6` | 1 | 1.96; 6.7 | 4.4; 16 | 8.5; 35 | 96; 680 | 147,332 | 159 |
| *another machine:* | | | | | | | |
| `7e778559` | 15 | 8.9; 45 | 631; 2,540 | not reached | | | |
| `2aef24aa` | 47 | 3.47; 12 | 7.3; 30 | 21; 82 | 758; 1,761 | 126,878 | 190 |
| `7e778559` | 2 | 6.6; 33 | 27; 289 | 50; 243 | 342; 1,032 | 138,850 | 168 |
| `2aef24aa` | 12 | 2.30; 7.6 | 5.4; 24 | 13; 52 | 299; 1,401 | 140,589 | 171 |
| `7e778559` | 4 | 6.8; 36 | 18; 105 | 35; 175 | 397; 2,261 | 135,011 | 169 |
| `2aef24aa` | 57 | 2.56; 13 | 6.6; 29 | 14; 125 | 504; 1,810 | 131,224 | 178 |

- **The figures in italics are our mistake.** The late pinning first put all the generator's busy drivers on one core, and their backlog reached into the first step. The trials had hidden that by discarding their first windows. `2aef24aa` mends it.
- **Against `3c4678c0`, only 110,000/s may have gained:** a median p50 of 10 ms against 18, and a p99 of 37 against 92. The ranges overlap, the older commit had the worse host, and the commits differ in more than the gaps.
- **The top rate has not risen since `7e778559`.** The servers take 170 to 190 µs an edit there, so their 26 cores end at 137,000 to 153,000 a second. The generator's five drivers end at about the same rate.
