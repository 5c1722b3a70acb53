# Independent tests of `4ee577bd` and its fixes

Each test was made by a model that had written none of the code, on real, unchanged servers, with scripts that are not part of the project. The machine was overloaded, so the runs say little about time.
Every find that is called open here is in [the known issues](../../docs/known-issues.md).

## The release

### A record of clients' requests

| Run | Size | Result |
| --- | --- | --- |
| Random faults, backups, two processes of one name, and live upgrades to a made-up next build | 3 runs, 39 faults, 343,809 applied edits | No edit was lost, doubled or reordered, and no move was halved. 3 of 1,634 resumed watches got a needless snapshot, and 3 of 495,286 answers were late. 5 of 3,887 checks of readiness failed, probably by the checker's mistake. |
| Both client libraries and plain HTTP, through 39 accepted losses, 5 restores and 2 upgrades from `b7cd8d86` | 8 runs, 159,241 confirmations | No `seq` meant two edits in 1,818,698 checks, and all 917 half moves were listed. **Seven edits were doubled, in two losses,** which is open. Two resends of a half move [got 200](../bugs/half-move-gets-200.md). |
| Direct probes of limits and answers | 26 | All held. |

In the second row, 151 of 200,383 checks of durability failed. All were from 4 s of one mistaken loss, whose kept copies a later fault wiped before the checker had read them.
The checker caught six disks that were put back in time, and 8 of 8 falsified records. The histories were small, so slow copies could not show.

### The clients and users' apps

This test made eight finds, of which five are fixed. Open are an app's missing resources, an app's reason `aborted`, and a Java session that opened 2,352 connections for 3,000 calls.

### The operator's tools

This test made nine finds, of which six are fixed. Open are the removed server that keeps a retired secret, the pin that accepts another cluster's salvaged file, and the old board named `recovered-N.NAME`, which is backed up now but still read-only.

## The fixes

Six testers each tried to break one area, and then fixed what they could. **Nobody else has tested those later fixes.** Most finds were caused by the first fixes.

| Area | Fixed | Open | What held |
| --- | --- | --- | --- |
| The clients | 5 | A tab shows an edit twice. | Under faults, none of 14,615 Java edits got `settled`. |
| Failed reads and guarded files | 5 | A large bad area stops a log from shrinking (new). An unreadable file stops `audit`. | The history outlived bad sectors on one disk and the replacement of the others. |
| Deletions, kept copies and backups | 4 | A deleted copy can stay listed. | |
| All-clears | 2 | A very small heap overfills in a catch-up. | Five minutes of random upkeep lost none of 2,158 edits, nor of 2,501 beside `4ee577bd`. |
| The archive | 3, one of them in part | An import can wait for room (new). | All 24,896 edits stayed in the history through full disks, crashes of all servers and a rollback. A rollback while writes fail is untested. |
| The servers' answers, and the page | 2 | Two cases of wrong clocks misdate edits, and a reused name can take an outcome (all new). A respelled relative version is `reused`. | The page lost no edit, and made no wrong one. |

They also read the changes to existing tests, and made `UnreadablePacksTest` strict again. **The checker `AgreedTimes` is still weaker than it need be:** once any two clocks have been 30 s wrong, it allows every later decrease within their spread.
`GracefulShutdownTest` and `PausedServerTest` are slightly narrower than they were.

## Leads

These come from reading or from one run, and are not confirmed.

- A survivor should also apply a logged edit that a client library has reported as failed or rejected.
- After some 26 recoveries of the directory, a `seq` passes the time in microseconds, and `restore` should refuse the backup.
- `tessera backup` gave up after 8 s on a restarting server, whatever `--wait` said.
- After a decider's loss, a late copy of a settled move may be `aborted` although a part was applied. A move that names a displaced board may be retried for ever, and a voter with a large former roster that is off may stay in doubt.
- A new pack can take the name of a missing one, so putting the files back overwrites it. Files that are put back are not awaited until a replica next asks, which can take 17 minutes.
- A move of a board with expired edits waits while a member that stays has no room.
- `server remove` through a server of `4ee577bd` may say that a live server did not answer.
- An error of `stat` may end a running server. A failed sync of the folder may make a rewritten pack look damaged.
- A deleted board's history may keep its room for an hour. A server that restarts more than hourly may expire nothing, and a loop of crashes may outgrow the history's share.
- The page's Undo of a pending edit that collides gives a garbled message.
- A directory that was founded on one seed still had one member 15 s after three more servers had joined.
- Linux caps the sockets' buffers at `rmem_max`, and nothing says so.
- After a restore, each TypeScript edit in doubt may wait its own 30 s.
- A tab's new edit can pass a closed tab's edit if a third tab has taken that, if its pipeline is busy, or if the look-up fails. Two tabs that took each other's edits may wait for each other.
- A stored edit may end before `useOutcomes` has subscribed. The edits of a client that is closed after its successor has connected wait for the next edit.
- The Java client may keep returning to a member that was once near. On an 8 KB/s link its slowest edit took 35 s, against 20 s before the fixes, and TypeScript still redials a slow downlink.
