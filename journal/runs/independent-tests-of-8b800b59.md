# Independent tests of `8b800b59` and the fixes since

Each test was made by a model that had written none of the code under test, on real, unchanged servers, with scripts that are not part of the project. The machine was overloaded, so the runs say little about time.
Every find that is called open here is in [the known issues](../../docs/known-issues.md).

## `8b800b59`

These three tests tried no disk quotas, users' apps, identity providers or TLS.

### A record of clients' requests

| Run | Size | Result |
| --- | --- | --- |
| Random faults, on up to nine servers with skewed clocks | 2 runs, 21 faults, 334,655 checks of durability | No edit was lost, doubled or reordered. 2 of 740 resumed watches got a needless snapshot. |
| Overlapping kills, stops, pauses, cuts, drains, resizes and deletions, on six servers | 5 runs, 24 episodes, 225,000 checks of durability | None was lost outside an accepted loss, doubled or reordered. 26 of 648 resumed watches got a needless snapshot. **One run ended in a hang.** |
| Mistaken losses, without the TypeScript client | 1 run, 3 losses, 9,432 checks of durability | All held, and every move was whole or listed. |
| Direct probes, and extreme names and numbers across a crash and wipes | 26 probes, 9,070 resends | All held. |

In the hang, a server got SIGTERM just after another had restarted, and a third returned wiped, with fewer lanes. It was taken for [the missing lane](../bugs/missing-lane-never-reports.md), and was not repeated. The snapshots were taken for [a known bug](../bugs/a-resumed-watch-skips-edits.md), though not each was traced.
Two of 479 checks of survivors' edits failed by the checker's mistake. Six disks that were put back in time broke 14 of its rules, as they should.

The test made two finds. [A dead member was never replaced](../bugs/a-copy-waits-for-expired-edits.md) once history had expired, which `4ee577bd` did not have. The resend of a move is 404 once its first board is deleted, which is open.

### The clients, the page and the library

This test drove the page in a browser, and put TypeScript clients and five processes of the library under random faults. Its seven finds are fixed: [a true `vouch` forked a library group](../bugs/library-stays-in-the-oldest-format.md), [a half-typed time overwrote a colleague's](../bugs/half-typed-time-overwrites.md), and [five smaller ones of the page](../bugs/small-surprises-of-the-page.md).

### The operator's tools

This test ran random upgrades from `4ee577bd`, losses and adoptions under load. It made five finds, each of which has a fix:

- [Two recoveries got one cluster id](../bugs/two-recoveries-get-one-id.md), and confirmed edits vanished. `4ee577bd` has that too.
- [A backup saved two boards under one name](../bugs/a-backup-has-one-name-twice.md).
- [A crash just after a start unlisted a kept copy](../bugs/kept-copies-are-listed-wrongly.md).
- [A stray server fenced a working fleet](../bugs/stray-fences-a-working-fleet.md), which `4ee577bd` did not do. A narrower case is open.
- [A sole seed took a `vouch` for a disk that it knew to be old](../bugs/sole-seed-takes-a-false-vouch.md). A sole survivor still does.

## The fixes

Four testers each tried to break one area, and then fixed what they could. **Nobody else has tested those later fixes.**

### The history and backups

Interrupted restores with kills, wipes and a loss of power held. So did two generations of backups, accepted losses, and backups between this build and `4ee577bd`. The tester read the changes to existing tests, and found none weakened.
Its five finds are fixed. The fixes had caused the first three, and had missed the others:

- A loss during a backup gave a restored history that silently skipped edits.
- A backup saved only as much history as one replica kept: 409 of 1,544 edits.
- A server that was alone could not delete its kept copy.
- Expired edits were reported as lost, and a returning server waited for a dead member.
- A resumed watch got a snapshot for edits that only its own replica had dropped.

Under faults, 4 of 196 resumed watches still got a needless snapshot, which is open. A thousand edits of 50 KB took 6.2 and 6.3 s, against 5.4 and 5.5 s at `8b800b59`. The cause was not isolated.

### The log and the proofs of disks

A rollback, a folder that was copied without its links, and the cases of heirs and of a sole member held. The fixes had caused two bugs, which are fixed: [foreign or freed segments joined the log](../bugs/foreign-segments-join-the-log.md), in part also at `8b800b59`, and [a folder that its server had put back took no `vouch`](../bugs/restored-folder-takes-no-vouch.md).
A whole foreign folder still replaces the file `owner`, which is open. No changed test was weakened, but that of torn writes now covers only a device that reports its unit.

### Outcomes after a loss, and the clients

Three finds are fixed. [One wrong clock let a rejected edit in](../bugs/wrong-clock-admits-a-late-copy.md). The fixes had caused the other two: [edits without `at` expired](../bugs/edit-without-a-time-expires.md), and [a backlog held up a Java session](../bugs/http-backlog-holds-up-a-session.md).

Through three losses on format 12, the client libraries of `4ee577bd` ended nine edits as unknown or failed. **Three of their edits were applied twice, and one that had failed was applied.** This build's libraries had none of these.
The checker `HonestErrors` had been weakened, since it excused every edit from before a loss from two other checks. It is strict again. No simulated client behaves like those of `4ee577bd` any more.

### The heap and the gateway

[Answers for a dead server kept their memory](../bugs/dead-reader-keeps-room.md), which is fixed. No changed test was weakened. Two finds are open:

- A read of seven boards of 12 MB through a server with 192 MB was refused three times of three. `8b800b59` served it.
- With one lane, each kind of copy has the whole room. Only a unit test shows that. The fix is one line, but would extend those refusals to one lane.

### Fresh seeds of the simulator

Seeds 280100001 to 280106000 passed at `9cf689a8`, and 280200001 to 280203000 at `a32c6bc6`. Before that, seeds 270301818 and 280101486 had failed, because `WholeHistoryCheck` paged by count on a board that starts above 0. It now pages by `seq`, and demands that none is skipped.

## Leads

These come from reading or from one run, and are not confirmed.

- Nine moves were `aborted` without a fault, perhaps by a voter's mark of what is settled.
- After an adoption back into the old side, the next `accept-loss` needed repeating.
- A true `vouch` may be refused after a folder has moved and come back.
- With three servers, a dead one that has a kept copy may be impossible to remove. Starting an empty server of its name should clear the copy.
- A restore onto new seeds and one seed of `4ee577bd` gave up waiting for that seed.
- A watch that is ahead of its board subscribes again every 500 ms, and so may get edits without a snapshot first.
- The Java client counts a failed HTTP request as a sign of life.
- On plain HTTP, a tab of `4ee577bd` answers no roll call.
- A draft in the page once passed to another ship that was booked under the same id.
