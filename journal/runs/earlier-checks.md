# The checks of the promises up to `b7cd8d86`

This was the latest check before recovery was redesigned. After it, 77 of [the 130 promises](../../testing/torture/promises.md) were kept, 47 were known to be broken, and 6 were kept in part. None of these runs was made on later code.

The check was made by someone who wrote none of the servers' code. In all runs but C and U every server was a process of its own, and what clients sent and got was judged.
The list of promises named these runs by their letters.

| | run | commit | result |
| --- | --- | --- | --- |
| T | [`./tessera torture --seconds 420`](../../testing/torture/README.md), seed 1799232700917, with its times judged on a quiet machine | `e4c0c97c` | It kept 44 checks, and **failed ANSWER_TIME** 47 times in 1,700,088. The printed cases are requests with short timeouts during surges, which were answered up to 0.5 s late. [Two causes](../bugs/late-answers-in-a-surge.md) have since been removed. It did not reach the harsh episodes, nor most experiments. |
| B | The torture for 490 s with `--brief-watches --moves 0.03`, seed 1799214292147 | `cb03dcc0` | It failed on time only, on saturated cores: REFUSALS_END 319 times, and CALM_DRAIN 37 times. |
| E | The torture's experiments CUT_OFF, BOARD_LOSS, DIRECTORY_LOSS and CLOCK_JUMPS, seed 1799214460492 | `cb03dcc0` | It failed on time only, on saturated cores: REFUSALS_END 4 times. |
| H | The torture with [the harsh episodes](../../testing/torture/README.md#harsh-episodes), which use both client libraries too, seed 1799231191420 | `cf2bb26a` | It passed. |
| R | One of the outside checkers, which share no code with the project and are not part of it. It runs nine servers under random load and faults, with rosters of 3 to 9, four disks wiped at once, and a file system that loses power. | `f0ccc85c` | Every check was kept. |
| S | Another, which stages doubt, limits, rights, slow watchers and 1,000 boards on seven servers | `f0ccc85c` | Every check was kept. Its stages with 1,000 boards and with slow receivers last ran at `f7d1bc8f`. |
| X | A third, with replaced servers that return, wipes amid drains, lossy links, full disks, small heaps, wrong clocks, hostile clients, deletions and backups | `f0ccc85c` | No edit was lost and no answer was wrong, in 43,860 confirmed edits. A second run has failed and held syncs, read errors and a rotation of the secret. Missed times are only reported. At `77439475` it found [a flipped bit in cached JSON](../bugs/flipped-bit-in-cached-json.md) and [a flood of history](../bugs/history-readers-crowd-out-edits.md), which are fixed. |
| L | A fourth, with rounds of true losses and deletions while clients run | `f0ccc85c` | It passed, with 5,470 confirmed edits. Its rounds of mistaken losses, at `f7d1bc8f`, lost confirmed edits, which was then a known issue. One round there did not end within its time, and was not explained. |
| V | A script that is not part of the project either. It mixes this build with that of `9994a9a3` in a cluster, and gives the older one a newer folder and backup. | `022444a1` | Each side named the version that it could not use. The folder was unchanged, and no edit was lost. |
| C | The 107 cases that first showed [the bugs](../bugs/README.md), or that guard against too simple a fix. Most run on real servers, and the others are tests of the simulator or the clients. | `f0ccc85c` | One failed: in the case of large snapshots for a slow receiver, the bystander's edits were refused for 70 s. They share the subject of a flood, which had reached its documented limit of remembered outcomes. Another subject is not refused. |
| O | A later outside check of all 130 promises. It repeats R, S, X and L, runs both client libraries and the group library under faults, and stages what those runs cannot show, such as a pause of over ten minutes, the truth of refusals, failed syncs, TLS and the loss of a zone. Its cores were mostly saturated, so it says little about time. | `e0bd66c9`, `f0d96911` | Outside the known issues no edit was lost and no answer was wrong, in over 100,000 confirmed edits. It found [that P70 is broken](../bugs/watch-ahead-of-its-board.md), and showed several known issues. One cut of a full board got 503, which was put down to the load, but not traced. One of its rules demanded the audit record of a request that got no answer and had no effect. That rule failed, and was replaced by one that a second reader checked. |
| U | The tests that the promise's row names. They were not part of this check, but of a run of `./check`. | `b7cd8d86` | It passed, but for the expected failures. |

A longer torture at `cb03dcc0` (835 s, seed 1799213420390) also failed on time only, on saturated cores: ANSWER_TIME once, and REFUSALS_END 481 times.
The servers' code has changed since each of these runs but U. B, E and V were not repeated after the changes that came with disk format 10. At `77439475`, a torture on saturated cores failed on REFUSALS_END only.

On starved cores, servers refused a working board's edits for spells of up to 17 s, beyond the 8 s that the check allows after a restart. In O, three edits of a drain ended `unknown`, and one move was `aborted` during a stop by SIGTERM.
[A cause of the last](../bugs/sigterm-aborts-a-move.md) has since been fixed. One board took 22,000 edits a second there.

## The long runs up to `b7cd8d86`

| run | result |
| --- | --- |
| `./tessera simulate --seeds 1..100000`, at `6e051e1` | None failed; 9 days simulated. Half of the seeds have multi-board edits. |
| The same at `eaa78bb`, with changes of roster and rescues | None failed; 13 days simulated. The two runs before it [failed eight seeds](../decisions/simulator.md). |
| The same at `70a71b2`, with a second thread and excerpts of the directory | Three failed; 14 days simulated. One was [the checker's fault](../decisions/former-rosters-in-a-minority.md), and [79075](../decisions/long-pauses.md) and [80823](../decisions/surveying-before-a-loss.md) are fixed. |
| Seeds 7000001 to 7100000, at `2a5a43b0` | One failed, by [a fault of the checker](../decisions/simulator.md#a-read-that-was-rightly-refused); 17 days simulated. |
| Seeds 7100001 to 7160000, at `fea79fdd` | One found [a permanent stall](../decisions/wrong-name-wrong-folder.md), which `42dd8c47` fixes. |
| Seeds 7200001 to 7300000, on the sources of `42dd8c47` | None failed; 17 days simulated. |
| Seeds 8000001 to 8100500, at `3995af89` | None failed; 16 days simulated. |
| `testing/sim/scenarios --seeds 1..200`, at `3995af89` | Every scenario passed on every seed. |
| Seeds 9900001 to 9950000, at `8a9eecc2`, after the work on the data path | None failed; 10 days simulated. |
| Seeds 9950001 to 9980000, at `cc0d66a2` | Seed 9961905 failed, by [a fault of its check](../bugs/two-checks-at-fault.md). The others passed. |
| `testing/sim/scenarios --seeds 1..40`, at `8a9eecc2` | One scenario failed on seed 25, which `52391872` fixes. Two failed on seed 35, by [a fault of their check](../bugs/two-checks-at-fault.md). |
| Seeds 20000001 to 20010000, at `c04ea8f6` | None failed. |
| Seeds 20010001 to 20030000, with replaced servers, at `0ae1ea0f` | In one, a board [waited for the operator](../bugs/replaced-server-forks-the-board.md#what-is-left). |
| Seeds 20030001 to 20110000, at `a175ffd3` | Nine failed, none by a lost edit. Six lacked [a `vouch` from the simulated operator](../bugs/old-disk-of-a-sole-survivor.md#cost), and now pass. Two [stalled with a full disk](../bugs/full-disk-and-a-second-fault.md), and one got [`unknown` for a refusal](../bugs/lost-decision-answered-rejected.md#cost). |
| Seeds 25000001 to 25028000, with replaced servers and rival sides, at `4a7b7488` | One [stalled after a pass of the token](../bugs/token-passed-in-an-unheard-view.md), and passes with that fix. |
| Seeds 25100001 to 25107000, at `0793f117` | One failed by a fault of its check: it expected a server to ask others of which it had never heard. |
| `testing/sim/scenarios --seeds 9..32`, at `4a7b7488` | Two scenarios failed on many seeds: one by its setup, and one by [a bug](../bugs/renamed-seed-founds-a-cluster.md). Both are fixed. |
| Seeds 41000001 to 41040000, at `e5696fd0` | Eight failed by a fault of their check, which is corrected. In one, [the wrong side went on](../bugs/wrong-side-after-a-heal.md). |
| Seeds 42000001 to 42100000, at `b7d3b086` | Two failed, neither by a lost edit. In both (42015213 and 42063755), a board [waited for a discounted successor](../bugs/dead-predecessor-is-taken-back.md). Both pass since that was fixed. |
| Seeds 43000001 to 43040000, at `77439475` | None failed. |
| `testing/sim/scenarios --seeds 101..200`, at `77439475` | Four scenarios failed on some seeds: three by their setups, and one by [a bug](../bugs/move-under-way-at-a-mistaken-loss.md). All are fixed. |
| Seeds 44000001 to 44030000, at `d2481b5c` | In one (44007385), the directory waited for a replaced server, which `b7342f80` fixes. |
| Seeds 45000001 to 45045000, at `e43c1ddf` | Two failed, neither by a lost edit: [45007020](../bugs/replaced-seeds-wait-for-each-other.md) and [45023530](../bugs/late-refusal-after-a-cut.md). Both are fixed. Five more had stalled with [a fix that was undone](../bugs/namesake-joins-through-its-groups.md). |
| 1,000 seeds from each of 10000100001, 20000100001 and 30000100001, all with mistaken losses, at `e43c1ddf` | In 10000100730 [a move was half applied](../bugs/hold-passes-for-a-share.md), and in 30000100332 [a confirmed edit was set aside](../bugs/survivor-without-a-board-insists.md). Both are fixed. |
| 1,000 seeds from each of 10000200000, 20000200000 and 30000200000, at `e0bd66c9` | In 30000200026 [a working side gave way](../bugs/member-yields-before-it-hears-its-peers.md). None fails since that was fixed. |
| `HistoryCopyTest` on 208 seeds, at `0a6178dc` | On seeds 176 and 201, a request for history was refused after 1 s on a link of 20 kB/s, as on about one seed in a hundred. The peer answers at once, but the copy of the history fills that link, which has no queue. On seed 176 it dropped the answer and each of its 14 retransmissions. The refusal is true and on time, and the scenario allows no second attempt. |
| `LogModelTest` on 25,000 seeds, at `1c459e4c` | Three failed, because the simulator flipped one bit back between two recoveries. Nothing was lost. |
| `testing/sim/bugs/run skip-recheck`, at `77439475` and `51284f1d` | 10,000 seeds no longer catch that planted bug. The scenario `ViewChangeTest.aLateReportBeginsTheRecheckAgain` still does. |
| `./tessera torture --seconds 1800 --rate 2000`, at `f101b61` | 613 faults; all 28 checks passed. |
| `./tessera torture load` on five separate machines at 1,500 edits/s, at `d26457c` | All five lost power at once five times, once during a partition, and one more alone. Every check that was exercised passed. |
| The same with `fsync` made to do nothing, and one power loss | 14 checks failed, including those for lost edits. This shows that the test can fail. |
| [An hour at 40,000 edits/s](an-hour-under-faults.md) on nine separate machines, at `d81ff28` | 51 faults, then all lost power. No answer was wrong and no edit was lost. Restarts were too slow, so the check `REFUSALS_END` failed. |

How often the 100,000 seeds reached the rare paths, at `6e051e1`:

| path | times | seeds |
| --- | ---: | ---: |
| a half-installed view adopted | 10,706 | 7.5% |
| a suffix dropped | 27,062 | 18% |
| a snapshot transferred | 155,316 | 42% |
| quorum: a majority of proven members | 608,154 | 84% |
| quorum: a majority plus one of intact members | 402,831 | 61% |
| quorum: the whole roster | 116,392 | 30% |
| a recheck restarted | 1,595 | 1.3% |
| the token passed | 116,973 | 50% |
| a diverged replica found and rebuilt | 6,780 | 3.2% |
| a commit finished by a resend | 355,563 | 37% |
| a replica in doubt | 12,610 | 3.6% |

## After the new recovery

| Run | Commit | Result |
| --- | --- | --- |
| `./tessera simulate --seeds 60000001..60100000` | `b83dda93` | **Fifteen seeds failed,** none by a lost edit of a board or a wrong answer. Ten were faults of the simulator's checks or operator, and one was [a bug in the directory's recovery](../bugs/starter-taken-for-left-behind.md). In three, [a wiped server stayed out](../decisions/replacement-is-final.md), and in one [a distant member never caught up](../bugs/needed-member-fetches-for-ever.md). All are fixed. |
| R, an outside checker that is not part of the project. It runs nine real servers for 150 s under random load and faults. | `c9a3722c` | Every check was kept. The machine was saturated, so the run says nothing about time. |
| S, another, which stages doubt, limits, rights, slow watchers and many boards on seven real servers | `c9a3722c` | Every check was kept. |
| Data folders written by `6a7a74d`, `c04ea8f6` and `b7cd8d86` | `c9a3722c` | Each opened with all its edits. |

## After lanes and the archive

| Run | Commit | Result |
| --- | --- | --- |
| `./tessera simulate` on 100,000 fresh seeds: 72000001..72020000, 73000001..73040000 and 74000001..74040000 | `a5d0fb28`, `a58d4c3a` and `4a075f29` | **Six seeds failed,** none by a lost edit or a wrong answer. In four, [lanes held up a recovery](lanes-in-an-interrupted-recovery.md), and two were faults of the simulator's checks. Each passes with its fix. |
| R, an outside checker that is not part of the project. It runs nine real servers for 150 s under random load and faults. | `f5a768d2` | Every check was kept. The machine was saturated, so the run says nothing about time. A run at `e734c1b6` broke one check, because R had asked to watch from a `seq` that the board never reached. |
| S, another, which stages doubt, limits, rights, slow watchers and many boards on seven real servers | `e734c1b6` | Every check was kept. R and S ran servers of one lane. |
| Two runs of a third outside checker, with several lanes, which also compares each replica's history | `f5a768d2` | Every check was kept. |
| Data folders written by `6a7a74d`, `c04ea8f6` and `b7cd8d86` | `e734c1b6` | Each opened with all its edits. |

Two later runs of seeds were stopped before their end. One from 90000001, at `7e172718`, found [removed seeds that could not join](../bugs/replaced-seeds-wait-for-each-other.md). [promises.md](../../testing/torture/promises.md#the-latest-check) has the other.

## The last check before `4ee577bd`

None of these runs was of that commit itself. The list then counted 14 promises as broken, which was too few.

| Run | Commit | Result |
| --- | --- | --- |
| `./tessera simulate --seeds 92000001..92020000` | `2274b5ef` | All passed. |
| The same from 94000001, stopped after over 54,000 seeds | `6b5ec223` | **Two failed.** A `local` watch got [an outdated error](../decisions/one-server-of-many-lanes.md#a-board-that-changes-lanes-under-a-waiting-watch), and the other was a fault of the simulator. Each passes with its fix. |
| R, an outside checker that is not part of the project. It runs nine real servers for 150 s under random load and faults. | `028441b9` | Every check was kept. The machine was saturated, so the run says nothing about time. A run at `e3175252` broke one check, because R had asked to watch from a `seq` that the board never reached. |
| S, another, which stages doubt, limits, rights, slow watchers and many boards on seven real servers | `028441b9` | Every check was kept. |
| Three runs of a third outside checker, with pipelined edits through both clients | `028441b9` or later | No edit was lost, doubled or out of order. Two runs showed that [a malformed edit can delay others](../bugs/malformed-edit-in-doubt.md). |
| The torture, with times judged | `028441b9` | **REFUSAL_TIME was [missed twice](../../docs/known-issues.md#delays).** Its other 36 tested checks were kept. |
| Data folders written by `6a7a74d`, `c04ea8f6` and `b7cd8d86` | `028441b9` | Each opened with all its edits. One attempt with `c04ea8f6` failed in its set-up, before this code ran. |
