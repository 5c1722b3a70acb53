# Nine servers, before and after one sync, lanes and the archive

**Finding:** In the one undisturbed pair of runs, latency below saturation fell by a quarter to a half. Capacity did not change.
**Commits:** `4608ac68` (before) and `dc38a8b0` (after).

The commits took turns on one 32-core virtual machine, with the command in [the ladder of `e0cb4d6d`](variants-of-the-nine-servers.md#the-ladder). Each used its own generator.
A server of this rig has two cores and one lane, so the runs say nothing about what lanes gain.

*Withheld* is the time that the machine's processors waited for the host's, in a run of 100 to 155 s. Above about 30 s the host is starved, as it was in the first four runs.
They cannot be compared, because the starvation differed within each pair. A run ends at the first rate that leaves a hopeless backlog, so none reached 125,000/s. Latencies are in ms.

| run | withheld, s | 30,000/s: p50; p99; p99 of moves | 50,000/s | 75,000/s | most applied a second | CPU for an edit at 75,000/s, µs | view changes |
| --- | ---: | --- | --- | --- | ---: | ---: | ---: |
| 1, before | 370 | 7.4; 83; 156 | 67; 680; 823 | 885; 6,652; 5,603 | 49,540 | 284 | 0 |
| 2, after | 530 | 7.4; 105; 156 | 24; 160; 299 | 303; 3,670; 3,031 | 60,594 | 262 | 0 |
| 3, before | 230 | 6.5; 24; 63 | 53; 336; 586 | 293; 3,883; 3,129 | 60,931 | 235 | 0 |
| 4, after | 140 | 3.7; 16; 36 | 6.3; 85; 176 | 69; 7,471; 1,901 | 71,163 | 228 | 11 |
| **5, before** | 1.6 | 3.1; 14; 43 | 5.0; 34; 68 | 27; 375; 430 | 82,656 | 210 | 0 |
| **6, after** | 0.9 | 2.3; 9.7; 21 | 3.6; 14; 35 | 12; 190; 225 | 83,475 | 232 | 4 |

No answer was wrong or missing in any run. The limit program ran at the end of run 2, whose withheld time includes it.

## What the undisturbed pair shows

- The protocol threads bound the rate, and they did not get cheaper: 147 µs of CPU for an edit before, and 149 after. They were 82 to 93% busy over run 6.
- CPU for an edit was level up to 50,000/s, and a tenth higher from 75,000/s. Over the whole run, the archive took 16 µs an edit.
- The longest pause of a collector fell from 52 to 31 ms, and the largest resident memory from 2,229 to 1,742 MiB. The largest live heap rose from 717 to 903 MiB.
- Overload got no better. At 100,000/s the p99 was 4.0 s before and 4.9 s after. Both runs of the newer commit that reached that rate changed views with no fault injected, and the older commit's one such run did not. The cause was not looked for.
