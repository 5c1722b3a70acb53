# Independent tests of `4ee577bd` and its fixes

Each test was made by a model that had written none of the code, on real, unchanged servers, with scripts that are not part of the project. The machine was overloaded, so the runs say little about time.
Every find that is called open here is in [the known issues](../docs/known-issues.md).

## The release

### A record of clients' requests

| Run | Size | Result |
| --- | --- | --- |
| Random faults, backups, two processes of one name, and live upgrades to a made-up next build | 3 runs, 39 faults, 343,809 applied edits | No edit was lost, doubled or reordered, and no move was halved. 3 of 1,634 resumed watches got a needless snapshot, and 3 of 495,286 answers were late. 5 of 3,887 checks of readiness failed, probably by the checker's mistake. |
| Both client libraries and plain HTTP, through 39 accepted losses, 5 restores and 2 upgrades from `b7cd8d86` | 8 runs, 159,241 confirmations | No `seq` meant two edits in 1,818,698 checks, and all 917 half moves were listed. **Seven edits were doubled, in two losses,** which is open. Two resends of a half move [got 200](bug-half-move-gets-200.md). |
| Direct probes of limits and answers | 26 | All held. |

In the second row, 151 of 200,383 checks of durability failed. All were from 4 s of one mistaken loss, whose kept copies a later fault wiped before the checker had read them.
The checker caught six disks that were put back in time, and 8 of 8 falsified records. The histories were small, so slow copies could not show.

### The clients and users' apps

This test made eight finds, of which five are fixed. Open are an app's missing resources, an app's reason `aborted`, and a Java session that opened 2,352 connections for 3,000 calls.

### The operator's tools

This test made nine finds, of which six are fixed. Open are the removed server that keeps a retired secret, the pin that accepts another cluster's salvaged file, and the old board named `recovered-N.NAME`, which is backed up now but still read-only.

## The fixes

### The clients

Five of six finds were caused by the fixes, among them a slow link that was dialled again and again, and stored edits that were overtaken. The tester fixed those five, and nobody else has tested that work. The tab that shows an edit twice is open.
Under faults, 14,615 Java edits never got `settled`. No changed test of the clients was found weakened.

## Leads

These come from reading or from one run, and are not confirmed.

- A survivor should also apply a logged edit that a client library has reported as failed or rejected.
- After some 26 recoveries of the directory, a `seq` passes the time in microseconds, and `restore` should refuse the backup.
- `tessera backup` gave up after 8 s on a restarting server, whatever `--wait` said.
- After a decider's loss, a late copy of a settled move may be `aborted` although a part was applied. A move that names a displaced board may be retried for ever, and a voter with a large former roster that is off may stay in doubt.
- A relative version whose key is written with an escape is not resolved.
- A directory that was founded on one seed still had one member 15 s after three more servers had joined.
- Linux caps the sockets' buffers at `rmem_max`, and nothing says so.
- After a restore, each TypeScript edit in doubt may wait its own 30 s.
- A tab's new edit can pass a closed tab's edit if a third tab has taken that, if its pipeline is busy, or if the look-up fails. Two tabs that took each other's edits may wait for each other.
- A stored edit may end before `useOutcomes` has subscribed. The edits of a client that is closed after its successor has connected wait for the next edit.
- The Java client may keep returning to a member that was once near. On an 8 KB/s link its slowest edit took 35 s, against 20 s before the fixes, and TypeScript still redials a slow downlink.
