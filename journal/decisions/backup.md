# Taking a consistent backup without pausing edits

**Decision:** A backup copies the boards one by one as an ordinary client, and then rolls each copy forward along its
history until no multi-board edit is only partly included. A restored board continues from a sequence number that no old
client can know. **Commit:** `81ba07e`, then `b38d203`. **Status:** still holds.

**The problem.** A backup must be a consistent cut of all boards, but there is no fleet-wide log whose position could
define one. Copying 20,000 boards takes tens of seconds, and one edit in twenty is a move, which takes a ship from one
board to another. A move that happens between the copies of its two boards leaves the ship on both boards or on neither.

| option | |
| --- | --- |
| A read of several boards, for all of them | Moves queue behind a fence until the slowest board has voted, and a fence is dropped after about a second. |
| Chandy and Lamport's markers, on Skeen's clocks: each board freezes a copy as its clock passes a chosen timestamp | Needs no history. But moves carry the timestamp everywhere at once, so every replica writes out every board in the same moment, on the protocol's thread. The frozen copies must survive failovers, and be dropped if the backup dies. |
| Copy again until no move is torn | Never ends on a busy fleet. |
| **Copy at leisure, then roll each board forward along its history** | Chosen. Servers only answer reads, so a failure is a retry and nothing else. The price: history must last as long as the backup does. |

Only the last was built; the others fell on paper.

**Why the cut is whole.** A *mark* is a default read without the state. It waits for the holds that it finds, so it has every move
that any board had shown before it was asked. Marking all boards after all copies thus covers the moves hidden in the copies. All
others are seen in the history. When one enters the cut, it is looked for on its other boards, up to a mark asked for later: found, it moves that
board's cut on; not found, it is in the copy. This ends, because it only ever adds moves with earlier timestamps.

**Boards that come and go.** A copy may hide a move to a board made since the listing, so the boards are listed again after the copies.
A latecomer's copy could hide another, so its short history is read from the start. After a deletion all boards are marked again: otherwise a
ship moved off the board at the last moment would be on no board at all.

**Restoring** goes through each board's own order, in pieces, since a state may be thirty times a message. Writing servers' logs offline would have
needed a second implementation of placement and founding. Outcomes are left behind; only each client's highest `n` goes along, as settled.
No server can tell an old watcher from a new one, so a `seq` beyond the backup must not be given again. At first `--skip-seqs N` did what etcd's
`--bump-revision` does, but an operator who left it out gave watchers a wrong copy without a word. No fixed N can be the default: a file that is restored
twice would give the same numbers twice. So a board now goes on from the time in microseconds. The price is 16 digits in each `seq` and new `version`.

## Measured

Nine servers and Harborline's boards, on a machine that other work kept at a load of 50 to 90 on the 18 cores used. So the times say little, and
nothing was measured at 150,000 edits/s. A script compared each restored cluster with the old one's histories.

| boards | edits/s | meanwhile | backup | restore onto 3 servers | moves in the cut | torn |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 | 6,000 | the cluster was overloaded for the first minute | 142 s, 677 MB | killed at 9,220 boards, with a server; then 72 s | 33,968 | 0 |
| 22,000 | 3,000 | a server killed | 41 s, 670 MB | not run | | |
| 26,000 | 6,000 | a server killed, and a second backup | 127 s, 817 MB | 133 s | 157,874 | 0 |

`verify` took 3 s for 22,000 boards under load, and 3 s for a disk of 1.1 GB.

At first a board was marked for the search only when the search came, and so all that it had done until then was read. Now busy boards are marked
twice in a row, and copied last. Side by side, that read 123,892 edits in place of 154,059, for one more round of marks. The busy boards
happened to come last by name in both, so this says nothing of the order.

**Planted mistakes**, each against 100 seeds of `BackupSwarmTest`:

| mistake | seeds that failed |
| --- | --- |
| A search trusts an earlier mark | 31 |
| A mark does not wait for holds | 28 |
| No second listing | 8 |
| A move that is committed but has no outcome yet may be resent | 7 |
| No new marks after a deletion | 1 |
| A latecomer's history is not read | 0, so `BackupTest` now has that story |

## A board whose deletion waits

A deletion [can wait six minutes](../bugs/outcome-is-deleted-with-its-decider.md) for a partner. The sealed board refused a backup's reads meanwhile, so the backup waited two minutes and was incomplete.
It now answers them, and is saved as if it had been deleted after the cut, without its history. Leaving it out would have been simpler, but its last moves may still be under way, and its deletion is not yet confirmed.
Our first version had the server call a sealed board deleted when a backup asked for its history. The simulator objected that this was untrue. It objected to the true 404 as well, because no run had yet deleted a board just before a backup asked for its retention. `HonestErrors` now judges that request as it does a backup's other reads.

## Reproductions that had to change

Three scripts from earlier tests were run in changed copies.

| script | change |
| --- | --- |
| A board named `recovered-` takes no edits, and a backup that succeeded cannot be restored | Each restores beside its old cluster, and so gives `--replace`. Their verdicts are as before. |
| A decider cannot be deleted after its partner is lost | Its set-up expected 404 for a written-off board, which `7e778559` already does not give, and now accepts a refusal too. Its verdict is as before, and it passes on that release. It now **fails its limit of 60 s** for the deletion, because of the wait above. Its backup succeeds. |
