# Nine servers with one lane, and under other loads

These runs go with the ladder of `e0cb4d6d` [below](#the-ladder), which describes the rig. That ladder used six unpinned generator threads.
The default is five pinned ones, which may not offer over 130,000 a second. With those, three runs of 8 s at 30,000 a second had a p50 of 5.0 to 5.7 ms and a p99 of 22 to 36 ms. Commit `7e172718`, with one lane, had 2.6 to 3.3 and 11 to 14 ms in turn with them.

Each row below is one run on the same rig. One lane is quicker than two up to 75,000 edits a second, and saturates at 93,000.

| variant | edits a second | p50; p99; p99 of moves, ms | |
| --- | --- | --- | --- |
| `TESSERA_LANES=1` with `--threads 5` | 30,000 | 3.3; 14; 27 | The host was starved, but the generator was punctual. |
| the same | 50,000 | 3.7; 13; 29 | |
| the same | 75,000 | 9.3; 67; 172 | |
| `peak` for 150 s | 50,000 | 6.3; 93; 107 | Six generator threads were 80 ms late at p99. |
| `browsers` for 10 s | 30,000 | 4.9; 23; 45 | |
| `moves` for 10 s | 30,000 | 26; 3,281; 4,502 | **It was not carried:** 28,000 a second were applied. |

## The ladder

Nine pinned servers with two lanes each have 26 cores of a 32-core virtual machine (AMD EPYC, Java 25). The generator has the other six, and 95% of its planners are [lean](../../bench/README.md#workloads).
[The limit program](../../bench/limit/README.md) does only the unavoidable work. Commit `e0cb4d6d` ran three times and the limit twice, on a quiet host.

```sh
bench/curve --systems tessera --rounds 1 --seconds 5 --warmup 25 --threads 6 --rates "30000 50000 75000 100000 125000 150000"
bench/limit/run --seconds 4 --warmup 6 30000 150000 400000
```

| edits a second | p50, ms | p99, ms | p99 of moves | p99 of the generator's lateness | servers' CPU, µs an edit | the limit: p50; p99; CPU |
| --- | --- | --- | --- | --- | ---: | --- |
| 30,000 | 5.0; 4.9; 4.6 | 37; 33; 33 | 53; 47; 45 | 2; 4; 10 | 503 | 1.4; 2.1; 257 |
| 50,000 | 9.3; 9.0; 8.8 | 37; 55; 29 | 61; 74; 53 | 4; 38; 6 | 300 | |
| 75,000 | 20; 17; 17 | 118; 88; 62 | 147; 122; 101 | 34; 15; 20 | 222 | |
| 100,000 | 38; 29; 21 | 283; 270; 160 | 406; 313; 195 | 199; 241; 126 | 190 | |
| 125,000 | 55; 77; 35 | 606; 487; 164 | 659; 569; 249 | 569; 259; 123 | 175 | |
| 150,000 | 113; 186; 203 | 2,179; 1,303; 2,163 | 2,179; 1,368; 1,303 | 2,163; 1,171; 1,130 | 163 | 2.5; 3.9; 77 |

The most that was applied was 142,000, 143,000 and 139,000 a second, which is 0.35 of the limit's 400,000. No view changed, and no server had over 1,761 MiB resident.
**The generator's own lateness is much of these p99s.** Its six threads were not pinned. The default is five pinned ones, which may not offer over 130,000 a second.
