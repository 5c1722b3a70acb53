# Independent tests of 8cc89249, and of its first fixes

All testers used unchanged servers as separate processes, and each find has a control that passes. The machine was shared, with a load average of up to 220, so no time was judged.

## The release

| Part | Finds | What held |
| --- | --- | --- |
| The core | A short cut put an old retention back, a healed partition repeated an old `remove` or `resize`, and a repeated `intend` cancelled the library's next change. | No confirmed edit was lost, doubled or halved among 623,000 under loss and overload, and 244,000 in a flood. The library's 954,000 entries had one order in each era through 77 faults. |
| The clients | There were eight. A watch froze or never loaded, requests stayed with a cut-off server, reverts and edits overtook each other, and an old tab dropped `ifSeq`. | In three browser tabs, each of 4,682 confirmations was at its `seq`, and none of 1,073 rejected or failed edits was applied. |
| The operator's tools | In three ways an old cluster served beside its restored successor. A board that had lost its name had no history in backups. | Each of 78 backups under faults had every earlier edit and no half move. |

All fifteen finds have been fixed, and have entries under `bugs`.

## The first fixes

A test of the fixes to diffs, files, searches and backups made six finds. **Four came from those fixes:** a mistyped time in a CSV ended the server, previews could fill its heap, and `undo` and `apply` changed the wrong element of a reordered list or the wrong berth after a second renumbering. In the other two, `put` still halved some moves, and an import ignored some changes. All six were then fixed. It also found that `UntracedBoardTest` had become less strict, which has been mended.

Three more testers took the other fixes. None lost a confirmed edit from a disk.

| Fixes | Finds | State |
| --- | --- | --- |
| The log and the history | With full disks, a board stayed at four members and refused edits. A full member is not ready after a restart. Both came from the new rule for full disks. | The first is fixed. |
| Fences and requests | A restored cluster's edits, and those of servers that were declared lost, counted only on the server that had answered. The lost side's labels did not count. A repeated `restore --trial` fails although it has worked. | The restored cluster's edits and the labels are fixed. |
| The clients, the feed and the page | A Java session that had read a CSV never loaded a board in doubt, which was new. `undo` and `put` miss two more kinds of successor. A past state can change after a restore without history. New board is misled by a lost answer. | The first is fixed. |

`record-and-check` also showed that the first fix of a feed's start at `now` gave a silent board's past. That start now waits.

The testers read the tests that the fixes had changed, and called these weaker, which still stands: `FenceTest` and `LanesAfterALossTest`, because a stray with edits now stops the fleet, and `HistoryRoomTest.aSmallDiskTakesNoPastStatesFromThoseThatItGivesASnapshot`, because a peer can now answer. Nobody has checked the later changes of `FeedTest`, `MirrorExampleTest` (a board that is made again is now `purged` and `created`, and no `jump`), `HealedPartitionTest` and `TrueHolds`, or the fixes that followed these finds.

Most reproductions ran once or twice after their fix. Four had to be adapted, because they assert a step that the fix removes, and nobody else has checked those copies. `power-and-check --only give_up` now fails, since it takes the documented `expired` after a new era for a problem.

## Leads

These were read or seen once, and have not been reproduced.

- Watchers got neither an edit nor `stalled` for 9 to 10 s under loss and overload, on a starved machine.
- In the library, a stale member, an old disk and an empty one may meet the quorum of a former roster. A member that is down at the founding counts as a lost disk. `GroupServer.stop` does not seal the log.
- A pinned cluster that is founded and has no boards may take another cluster's backup.
- A backup holds a board whose purge is waiting as a live one, and gives up after 32 purges. `salvage` on a server that was down before a purge prints an old state. `verify` skips kept copies.
- The audit log gives the end of a restore the outcome `exists`. The `accept-loss` that follows `give-up-last-write` has no record.
- One CSV of 8 million empty lines holds the server's only worker for diffs for about 5 s. A burst of 200 undos of one large board had no success at all.
- A revert that is resent across the upgrade to `ifAbsent` may be `reused`.
- A lagging member that replays a deletion may end a watch that began after the undeletion. `useBoard` does not open a board again after an undeletion, and `useOutcomes` may miss early outcomes of restored edits.
- The feed budgets an old state by the board's present size. A cut of the history that the previous release made does not wait for a silent member.
- Netty accepts one connection in a pass, so the test of the backlog in `StallTicker` probably never fires.

## The review of the changed tests

A reviewer read the last changes of tests at `6fbae4d4`, and had five objections.

- `CollapseTest.aFleetThatIsSaturatedEverywhereKeepsItsGoodput` had begun to fail on its seed. It was replaced by a test of four seeds, with the old limit as an expected failure and a new limit that was chosen after seeing the figures. That was wrong: a failing fault test calls for a fix of the system.
- `HealedPartitionTest.aSoleSurvivorsDeletionCountsLikeAnEdit` had become weaker.
- The simulated operator adopted any server that was fenced after a write had been given up, and so could hide a wrong fence.
- The [fix for slow disks](../bugs/slow-disks-put-a-voter-in-doubt.md) was partial, but its known issue had been removed.
- `MirrorExampleTest` no longer compared the `seq` of a board that is made again.
