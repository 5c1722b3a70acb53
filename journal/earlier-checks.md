# The checks of the promises up to `b7cd8d86`

This was the latest check before recovery was redesigned. After it, 77 of [the 130 promises](../docs/promises.md) were kept, 47 were known to be broken, and 6 were kept in part. None of these runs was made on later code.

The check was made by someone who wrote none of the servers' code. In all runs but C and U every server was a process of its own, and what clients sent and got was judged.
The list of promises named these runs by their letters.

| | run | commit | result |
| --- | --- | --- | --- |
| T | [`./tessera torture --seconds 420`](../docs/torture.md), seed 1799232700917, with its times judged on a quiet machine | `e4c0c97c` | It kept 44 checks, and **failed ANSWER_TIME** 47 times in 1,700,088. The printed cases are requests with short timeouts during surges, which were answered up to 0.5 s late. [Two causes](bug-late-answers-in-a-surge.md) have since been removed. It did not reach the harsh episodes, nor most experiments. |
| B | The torture for 490 s with `--brief-watches --moves 0.03`, seed 1799214292147 | `cb03dcc0` | It failed on time only, on saturated cores: REFUSALS_END 319 times, and CALM_DRAIN 37 times. |
| E | The torture's experiments CUT_OFF, BOARD_LOSS, DIRECTORY_LOSS and CLOCK_JUMPS, seed 1799214460492 | `cb03dcc0` | It failed on time only, on saturated cores: REFUSALS_END 4 times. |
| H | The torture with [the harsh episodes](../docs/torture.md#harsh-episodes), which use both client libraries too, seed 1799231191420 | `cf2bb26a` | It passed. |
| R | One of the outside checkers, which share no code with the project and are not part of it. It runs nine servers under random load and faults, with rosters of 3 to 9, four disks wiped at once, and a file system that loses power. | `f0ccc85c` | Every check was kept. |
| S | Another, which stages doubt, limits, rights, slow watchers and 1,000 boards on seven servers | `f0ccc85c` | Every check was kept. Its stages with 1,000 boards and with slow receivers last ran at `f7d1bc8f`. |
| X | A third, with replaced servers that return, wipes amid drains, lossy links, full disks, small heaps, wrong clocks, hostile clients, deletions and backups | `f0ccc85c` | No edit was lost and no answer was wrong, in 43,860 confirmed edits. A second run has failed and held syncs, read errors and a rotation of the secret. Missed times are only reported. At `77439475` it found [a flipped bit in cached JSON](bug-flipped-bit-in-cached-json.md) and [a flood of history](bug-history-readers-crowd-out-edits.md), which are fixed. |
| L | A fourth, with rounds of true losses and deletions while clients run | `f0ccc85c` | It passed, with 5,470 confirmed edits. Its rounds of mistaken losses, at `f7d1bc8f`, lost confirmed edits, which was then a known issue. One round there did not end within its time, and was not explained. |
| V | A script that is not part of the project either. It mixes this build with that of `9994a9a3` in a cluster, and gives the older one a newer folder and backup. | `022444a1` | Each side named the version that it could not use. The folder was unchanged, and no edit was lost. |
| C | The 107 cases that first showed [the bugs](README.md#bugs), or that guard against too simple a fix. Most run on real servers, and the others are tests of the simulator or the clients. | `f0ccc85c` | One failed: in the case of large snapshots for a slow receiver, the bystander's edits were refused for 70 s. They share the subject of a flood, which had reached its documented limit of remembered outcomes. Another subject is not refused. |
| O | A later outside check of all 130 promises. It repeats R, S, X and L, runs both client libraries and the group library under faults, and stages what those runs cannot show, such as a pause of over ten minutes, the truth of refusals, failed syncs, TLS and the loss of a zone. Its cores were mostly saturated, so it says little about time. | `e0bd66c9`, `f0d96911` | Outside the known issues no edit was lost and no answer was wrong, in over 100,000 confirmed edits. It found [that P70 is broken](bug-watch-ahead-of-its-board.md), and showed several known issues. One cut of a full board got 503, which was put down to the load, but not traced. One of its rules demanded the audit record of a request that got no answer and had no effect. That rule failed, and was replaced by one that a second reader checked. |
| U | The tests that the promise's row names. They were not part of this check, but of a run of `./check`. | `b7cd8d86` | It passed, but for the expected failures. |

A longer torture at `cb03dcc0` (835 s, seed 1799213420390) also failed on time only, on saturated cores: ANSWER_TIME once, and REFUSALS_END 481 times.
The servers' code has changed since each of these runs but U. B, E and V were not repeated after the changes that came with disk format 10. At `77439475`, a torture on saturated cores failed on REFUSALS_END only.

On starved cores, servers refused a working board's edits for spells of up to 17 s, beyond the 8 s that the check allows after a restart. In O, three edits of a drain ended `unknown`, and one move was `aborted` during a stop by SIGTERM.
[A cause of the last](bug-sigterm-aborts-a-move.md) has since been fixed. One board took 22,000 edits a second there.
