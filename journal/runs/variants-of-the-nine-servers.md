# Nine servers with one lane, and under other loads

These runs go with the ladder of `e0cb4d6d` in [performance.md](../../docs/performance.md#nine-servers-on-one-machine), which describes the rig. That ladder used six unpinned generator threads.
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
