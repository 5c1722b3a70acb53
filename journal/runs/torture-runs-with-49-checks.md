# Torture runs up to `cc0d66a2`, with 49 checks

"The latest run" and "the present code" below mean the commits that are named. [torture.md](../../testing/torture/README.md) describes the tool.

[promises.md](../../testing/torture/promises.md#the-latest-check) has the latest check, and [the journal](earlier-checks.md) has the earlier runs since the bugs were fixed. HISTORY_END, PENDING_TRUE and four checks of the harsh episodes were added then, so there are now 55.
Against the servers of `c04ea8f6`, 70 s of partitions and pauses broke the first 16 times and the second 6 times. On those servers `replaced server returns` forked a board, `lost servers return` left a client with a wrong copy,
`wipe when ready` stalled a board, and `small heaps` ran every server out of memory. `full disks` stalled nothing there, so it has not been seen to fail. The rest of this section is about the code before those fixes.

**The latest run with the default load kept 48 of the 49 checks and broke ANSWER_TIME, for one request. No check was untested, and it found no wrong answer and no lost edit.**
It was `--seconds 780` at `104a9aa7`, with seed 1799152151666 and times judged. It was run once, by someone who wrote none of the servers' code,
on 16 of a machine's 32 cores. The machine's load average was 19 to 70, and those 16 cores were on average about half idle. `52391872`, a small change to deferred delivery, came after it.

Six servers and 30 boards went through 34 kills, 43 pauses, 41 partitions of all kinds, 4 periods of packet loss, 3 wipes, 3 old disks, 3 torn writes, 4 drains, 3 stops by SIGTERM,
2 rotations, 3 surges and every experiment. The long pause lasted 831 s. Clients got 678,055 confirmations, and the longest wait for an outcome was 25.4 s.

ANSWER_TIME broke in 1 of 2.9 million checks. An edit with a timeout of 569 ms was refused as `overloaded` after 822 ms, which is 3 ms more than the check allows. It was sent 1.1 s into a surge.
[A starved server still answers late.](../../docs/promises.md#machines) The recorder itself was late for 31 s in all, which ANSWER_TIME allows for, so that check is weak during surges.

After that change, `--seconds 540 --brief-watches --moves 0.03` ran once at `cc0d66a2`, with seed 1799153509439 and times judged, and **kept all 49 checks.**
That load lets followers defer edits. It has fewer moves and watches than the default, so it does not show that ANSWER_TIME is mended.

**No run with the default load has kept all 49 checks on the present code.** None of the runs below found a wrong answer or a lost edit. The two at `063246ec` ran at once, on eight cores that were
saturated and shared with other work, and each recorder was late for over 320 s. The last three had seed 1799132701101 and a load average of 15 to 75, and [the journal](independent-reviews.md#what-the-torture-runs-found) has their causes and fixes.

| run | result | since then |
| --- | --- | --- |
| `--seconds 780` at `104a9aa7` | 48 checks were kept. ANSWER_TIME broke once, in a surge. | |
| `--seconds 600 --report-timing` at `063246ec`, seed 1799150960770 | 39 were kept. REFUSALS_END was `slow` 309 times, CALM_DRAIN 4,329 times and NO_DIRECTORY once. The run did not reach the episodes of REMOVAL, VOUCH, VOUCH_WORKS, CLOCK_JUMPS, BOARD_LOSS, DIRECTORY_LOSS and CUT_OFF. | The latest run, which was not starved, kept all ten. |
| The same with `--brief-watches --moves 0.03`, seed 1799151025808 | 39 were kept, and the same seven were untested. REFUSALS_END was `slow` 261 times, CALM_DRAIN 557 times and ANSWER_TIME twice. | It is the only run in which followers were left free to defer edits. |
| `--seconds 840` at `3995af89`, seed 1799136462346, on a nearly quiet machine | 48 were kept. ANSWER_TIME broke for 28 edits, which one server refused 0.26 to 0.49 s after their timeouts, in a surge that began 4 s after every server had restarted. | It is not fixed. |
| `--seconds 900` at `2a5a43b0` | 47 checks were kept, and none was untested. REFUSALS_END broke 3 times, by up to 0.7 s, and HAND_OVER broke in one of the two calm stops. | Both have fixes. The cause of the first was inferred, and [the second can still recur](../../docs/promises.md#machines). |
| The same at `0f5f5139` | 42 were kept. A replaced member of the directory never learned of it, which broke RECOVERY and REFUSALS_END, and ended the faults at 498 s with four checks untested. ANSWER_TIME broke for 4 of 1.8 million requests, in a surge. | The stall is fixed. [ANSWER_TIME is not.](../../docs/promises.md#machines) |
| `--seconds 210` at `c045ea1c`, with only the four episodes that had led to those faults, and no surge | All 33 checks that it exercised were kept. | |
