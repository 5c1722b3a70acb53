# Independent tests of the fixes in format 13

Each area of fixes since `7e778559` was tested by a model that had not written it. Each listed the promises, recorded what clients sent and got back on real servers under faults, and reviewed the tests that had been changed. The machine was overloaded, so no run says anything about time. The runs were made on several commits, all before the last few fixes.

## What held

| Area | Runs |
| --- | --- |
| Upgrade | `release/upgrade-test` from `7e778559` confirmed all of 779,000 edits, with both roll-backs and finalizing. The release's commands and both of its clients work on new servers. Folders and backups of formats 6, 7, 10 and 12 gave the same boards. |
| Recorded checks | Three checkers that share no code with the project saw about 58,000 edits and 203 boards through 26 faults. Twelve answers were late. |
| Eras and outcomes | Old and new libraries made about 5,400 edits through mixed clusters and a loss. Raw clients and the new libraries got 9,500 answers across kills, pauses, steps of clocks and a loss. |
| Users' apps | Two runs of about 5,000 edits, with a mixed cluster, wipes, holds that throw, and finalizing amid moves. |
| Disks | Nine kills or emulated losses of power, and an unreadable last write on all three servers, also repeated and on full disks. |
| Kept copies | Servers were wiped in turn at 400 kB/s, with 80 to 150 copies from a loss, from a missed deletion, and in a mixed cluster. |
| Backups and clusters | Nine backups under faults pruned correctly. Two clusters met under load, and adopted each other in both directions. |

## What they found

All of these are fixed, except where the line says otherwise.

- `server remove` of a dead server succeeded before its kept copies had been duplicated again, so removing three holders in turn lost a copy.
- A kept copy from recovered sectors lost its history in a race. Another case of that kind is [still open](../bugs/history-after-a-whole-bad-file.md).
- After a restore, a late copy of a rejected edit was applied. That is narrowed to copies without `at`, or from the last 5 s.
- After `restore --keep-seqs`, a client that had seen nothing beyond the backup never learned the new era.
- One board that failed its check, or whose deletion was waiting, failed a whole backup.
- An edit with two fields `boards` was confirmed without the first.
- The page could give a rejected note to another ship.
- Going back to `7e778559` after bad sectors gives up what this build would have waited for. That is listed.
- If all reads hang on a kept copy's only holder, a new disk stays unready until that holder is mended or stopped. The manual says so.

## Random seeds

The 50,000 seeds from 410000001 on ran in batches of 5,000, each on the newest commit of its time. These failed:

| Seed | Cause | End |
| --- | --- | --- |
| 410001356 | An adoption's dry run omitted a kept copy. | [Fixed](../bugs/adoption-omits-a-kept-copy.md). |
| 410026119, 410028436, 410034189, 410044914, 410045025, 410048712 | A slow clock made one attempt without `at` expire, and the board then called the other attempts of that name expired too. It must, since their client takes the edit for ended. | The checker was wrong. Two corrections excused too much, which second readers caught. The last three seeds pass with the corrected checker, and were not traced further. |
| 410029802 | A `vouch` arrived during a view change, and did nothing. Seed 410039637 fails the same check, and was not traced. | [Listed](../bugs/vouch-during-a-view-change.md). |
| 410030684 | The checker took a duplicate for a new copy. | The checker was wrong. |
| 410037729 | A sole survivor that was cut off dated edits by its fast clock, before the upgrade was finalized. | It appears to be the listed bug of tied clocks in format 12. |

The fixed seeds of `./check` found two more bugs, once the changes had shifted their schedules:

- Seed 1710 spoiled the last write of all six servers. Each erased its damaged mirror of the directory, on the belief that a lost mirror is only fetched again. But the directory was waiting for a `vouch`, which no server takes without a mirror. A damaged mirror is only an earlier one, and is now kept.
- `AllClearTest` failed on seed 3, because `status` counted a history's copies by the directory's roster, which lags behind the group's.

Two fault tests were wrong, and were replaced and then checked by a second reader. `SlowServerTest` forbade a harmless fetch after a comparison of hashes, and so failed 4 of 60 seeds at `7e778559` too. The torture demanded that an edit without `at` is confirmed straight after `accept-loss`, which is now refused on purpose.

A damaged mirror that is kept can be one that its server had disowned, if the damage undoes its erasure. A crash before that erasure is synced has always had the same effect. We tried it later by never erasing a mirror. A server that had followed an old sole seed found that out again, in every case of `OldSoleSeedTest`. But an adopted server went by its former directory for good, so a damaged mirror of another cluster is now given up at the start. A crash cannot cause that, since the erasure precedes the new id in the log.
A damaged excerpt of several pieces is still erased, because it has no hash by which to check them. That costs nothing, since the keepers have the whole directory and take a `vouch`.

## Earlier reproductions that now end differently

- Two restore beside the running old cluster, and now need `--replace`.
- Two make a board straight after a recovery of the directory, and now need `server remove unlisted-servers`.
- One sends an edit without `at` straight after `accept-loss`, which is now refused for six minutes.
- One gives a deletion 60 s beside a written-off partner. That now waits six minutes, so that the move's outcome is not lost.
- `init` on wiped seeds that are cut off still founds a second cluster, unless the servers have a pin file. That is an assumption now.

## Not tested

Real sleeps, the browser's stores and flipped bits were tested only by their authors. So were the refusal of large write units, the rations of the audit log, `accept-loss` with users' apps, and the fixes to `status`, drains and watches after a loss of the directory. The dating of restores and the last two fixes above had no independent test. The succession of a restored cluster and a second `init` have scenarios, but no random faults. Nobody timed a start with a very large archive.
