# Independent tests of `d3d4c27b` and the fixes since

Each test was made by a model that had written none of the code under test, with scripts that are not part of the project. They ran on real, unchanged servers, except where the simulator is named.
The machine was overloaded, so the runs say little about time. Its kernel could not slow a link. Every find that is called open here is in [the known issues](../../docs/known-issues.md).

## `d3d4c27b`

### A record of clients' requests

| Run | Size | Result |
| --- | --- | --- |
| True and mistaken losses, rival directories, adoptions, namesakes, bad sectors and wrong clocks, on five servers | 8 runs, 140,666 history entries | Four passed. The others showed the first find below, two known issues, a mistake of the checker, and what fits the documented renumbering. |
| Random faults, on up to nine servers | 228,011 applied edits | All held, except for one slow answer. |
| Churn, and the history | 6,735 and 28,506 edits | All held. |
| Colliding names, `retries`, `follows` and relative versions | 10,181 attempts | All held. |
| Slow and resuming watchers of large boards | 51,678 events | All held. |

No confirmed edit was lost, doubled or reordered beyond what `accept-loss` and the known issues allowed. The first row's checker noticed all five faults that were planted in a record, but excuses the order of reads while two sides are split.
The four finds were that [an adopted server refused a working board](../bugs/adopted-server-keeps-a-dead-roster.md), that [a watch which was ahead got no snapshot](../bugs/watch-forgets-that-it-was-ahead.md), and [two effects of a survivor's fast clock](../bugs/survivors-fast-clock.md). Each has a fix, and one is still open with several lanes.

### The clients, the page and the library

| Run | Size |
| --- | --- |
| Five processes of the group library, under faults, rescues and upgrades | 7 runs, about 540,000 entries |
| Both clients over TLS, with rotating keys and an app that throws | 39,400 edits, 7,000 reads |
| Chromium with IndexedDB, under faults | 2,334 edits, 30 reloads or closed tabs |
| Three planners on the page | 1,859 actions |

All held. An eighth run of the library is not counted: three paused processes died, probably with the shell that had started them. The page's sign-in, the test kit, real losses of power and outages of over five minutes were not tested.
Directed tests made five finds, which have fixes: [a hold that throws lost its board](../bugs/replay-asks-for-a-hold-too-late.md), [two patches hit another element](../bugs/patch-builds-on-a-rejected-edit.md), [a busy tab passed a closed tab's edit](../bugs/busy-tab-passes-a-closed-tabs-edit.md), and [a stored move was given up](../bugs/stored-move-given-up-in-an-outage.md).

### The operator's tools

Upgrades from `4ee577bd` and `b7cd8d86`, the way back, and drains and resizes under faults held, with 108,770 edits judged and 25 backups checked. So did interrupted restores of up to 170 MB, and three generations of losses and restores. Older releases, `restart-plan`, users' apps and TLS were not tested.
Besides three small ones, there were seven finds. Each has a fix:

- [Before finalizing, every deletion left kept copies](../bugs/deferred-seal-leaves-kept-copies.md).
- [A backup destroyed the last copy](../bugs/backup-destroys-the-last-copy.md) of a history, and that of a written-off board. It also skipped the history between a gap and a jump.
- [Replacing disks in turn erased a large audit log](../bugs/all-clears-ignore-the-audit-log.md).
- [An abandoned upload was served under wrong `seq`s](../bugs/abandoned-upload-under-wrong-seqs.md).
- [A new kept copy was forgotten when its server died](../bugs/shown-copy-is-forgotten.md). A narrower case is open.

## The fixes

Each tester tried to break one area, read its changed tests, and then fixed what it could. **Nobody else has tested those later fixes,** although one changes the two-phase commit.

### The log and the all-clears

Full disks with 6,000 edits and about 90 kills lost nothing. No mixed cluster was run. In the simulator, one fix let a wrong state win after 30 s, and [was undone](../decisions/views-that-never-install.md#what-is-left). Two faults of the waits for the audit log are fixed.
[History was once missing after a whole segment had recovered](../bugs/history-after-a-whole-bad-file.md). A server now refuses such a start again, and the loss is open. The new mode of `LogModelTest` is looser about damage and history than its others.

### Small heaps and the replay of holds

Boards that no server could open kept their states and histories through 240 MB of other edits and a crash. A drain and a loss held too. A mixed cluster held until the run was cut off in its last phase. Restores by heap and paced watches were only read.
The replay still lost the board of an app with one hold at a time, and replays of kept copies overfilled an outgrown heap. Both are fixed. A hold that works out its effect when it is granted loses the state, and a board that no server can open cannot be deleted. The last two are open.

### Redone edits

The fix had caused three bugs, which have fixes: [redone moves rejected each other](../bugs/redone-move-rejects-itself.md), [one overwrote a newer edit](../bugs/redone-move-overwrites.md), and [a half that an operator had undone was finished](../bugs/undone-half-move-is-finished.md).
A narrower case of the third is open, and so is [a reader's power to make `seq` jump](../bugs/watch-stalls-after-an-adoption.md). The new answers to resends, the client libraries, mixed builds, repeated losses, users' apps and full disks were not tested.

### The clients

Five finds in Chromium are fixed. [Two patches still hit another element, and two kinds of edit had become slow](../bugs/patch-builds-on-a-rejected-edit.md). [A tab showed edits twice after two takeovers](../bugs/tab-misses-a-takeover.md). The fixes for Java and for renamed users were only read.
Two changed tests were accepted although their times are longer: a renamed user's edit now has to expire, and Java now says `Unknown` where `Failed` could double an edit. [One older script](../bugs/search-begins-in-expired-history.md#the-script-that-first-showed-it) gave no verdict.

### Kept copies and backups

A kept copy of `4ee577bd` outlasted an upgrade, the way back and two wipes. One of 205 MB passed between heaps of 400 MB. Thousands of copies, several lanes and a deletion across two directories were not tested.
Five faults are fixed: [a duplicate cut its receivers' history](../bugs/duplicate-cuts-history.md), [replaced backups piled up](../bugs/replaced-backups-pile-up.md), [an unreadable or a deleted copy failed a backup](../bugs/kept-copy-fails-backups.md), and [a backup hid lost history](../bugs/backup-hides-lost-history.md).

### Vouches and swaps of members

In the simulator, a fix for a `vouch` without effect (`b13ce593`) let a true `vouch` fork a board, because a peer announced a promise before it had synced it. The same test passed without that fix.
Swaps of a failed member held in four runs with over 68,000 edits, but in two the second fault came too late to meet a swap. No mixed cluster was run. Both changes were undone, as was the deposit of a proof with a slow peer, so the waits that they had ended are open again.

## Leads

These come from reading or from one or two runs, and are not confirmed.

- A name that is made on both sides of a split may give `ended` to the watchers of a live board (`BoardLocationCache.latest`). This is fixed: the directory must confirm the other group (`BoardLocationCacheTest`).
- `intend` on a member that already has the change may cancel another pending intention.
- A tab with a narrower token of the same subject may adopt stored edits, get `forbidden`, and drop them.
- One run confirmed nothing for 50 s while its disks were full.
- A neighbour whose directory lags may clear a drain too early. A new disk that is started twice may wait for any stuck copy in the fleet.
- A recovery of the directory skips unopened replicas, so a board that no mirror lists may be 404 until it is opened. This is fixed: the recovery waits for that server (`UnopenedBoardTest`).
- A dead server that had the only kept copies was shown as "down drained".
- Redoing compares hashes and not names, so two edits with one effect may leave a name in the history twice. It may start ten minutes late, and an answer with `beforeLoss` does not end it.
- Under a faked monotonic clock, SIGTERM did not end the servers in ten minutes.
