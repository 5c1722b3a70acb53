# A stranger tests the additions, the manual and the latest protocol changes

**No confirmed edit was lost, and no state was wrong.** Four faults were fixed, and one hang stays open. The tester wrote none of the code, and used three cores of a machine that was loaded fourfold, so no time here is a measurement.

## What was found

| Fault | How it showed | Outcome |
| --- | --- | --- |
| A request to the feed outlived its token. | It waited for 20 s, and delivered an edit that was made 7 s after the token had been revoked, or 4 s after it had expired. | Every read's token is checked again when its answer is ready. |
| `TESSERA_TOKEN` was ignored beside `TESSERA_SECRET_FILE`. | The manual has an operator export both. A narrow token then read any board, and still worked once it was revoked. | The token wins. [An earlier fix](../bugs/commands-mishandle-tokens.md) had covered only the flag. |
| `tessera slow` did not name a late sequencer. | Of six edits that waited 130 ms for a paused one, three named nobody. The code named whoever had answered last. | An edit names the server of its longer wait. |
| A past state within a jump named a wrong `seq` in its error. | It said that the jump began beyond its end. | Fixed. |
| Under a user's disk quota of 200 MB, edits stop for good. | [An earlier reproduction](../bugs/history-outgrows-a-quota.md) failed twice in two runs. | Open, and in the known issues. |

Under that quota the logs take 104 MB, 16 of them the new front log's. The history's 88 MB are then within its half, so nothing gives way.
Asking the log for room once the quota is recognized did not help, and was dropped. The new history took that room at once, and the oldest file, of 35 MB, could then not be rewritten. Cutting the history below its share would help, but would destroy it on a guess. The manual asks for a larger disk than this.

## The contract

Each sentence on the past, diffs, labels, deletion, the feed, listing, search, revocation and quotas was tried by a script that was written without reading their code. It ran through four servers, with one down, and with narrow tokens, malformed bodies and bodies of 17 MiB.

- A second script compared past states, the feed, the listing and a search with what its clients had seen. They agreed after a live upgrade from `7e778559`, kills, a pause, a wipe of each server, a crash of all and a restore. A cut-off server refused or said `unavailable`, and an accepted loss gave `jump`.
- In two runs with 10,800 moves, each of 662 settled searches for a ship that moved at most once showed it once. Another 207 deletions among those moves lost no ship.
- In 90 of 90 tries, the feed's very next page had a change that had just been confirmed.
- Of 67 ways to save one CSV file, none was misread, and each of the five refusals named its row.

These were left as they are:

- An empty revert is confirmed at its `ifSeq`, even if the board has gone on or is deleted. The contract asks for 200, and a resend must get the same answer.
- The filter `item=/list/1` does not match an insertion before that element.
- A move into a board that is over its quota is `aborted` instead of `refused`, unless that board decides it.
- An import trims a new call's id and a field's name, so one that begins with a space does not pass through CSV to another board.

## Earlier reproductions

Of 205 scripts, 13 did not pass. One is the quota. One is the assumption that [empty seeds are pinned or in reach](../../docs/promises.md#operators). In one the Java client took 7 to 12 s to leave a paused server behind a balancer.
The others relied on something that had changed on purpose, and passed in copies that were as strict: a purge for a deletion, `restore --replace`, `server remove unlisted-servers`, `at` after a loss, a page of one file, a larger share for a history with bases, and six minutes for a purge beside a written-off partner.
A script that deletes a board now passes without erasing anything, so ten of those were repeated with a purge. Nine passed, and the tenth looks for the audit record under its former name.

## The manual

With the manual alone, the tester installed the release with TLS under an ordinary user, limited and revoked a token, explained a slow edit, undid edits, brought a board back, mirrored the feed, imported a table and restored one board. The image was run only by `release/containers/check`.
The manual did not say that a purged board needs a new name, or that `--policy` should be given before it is needed. The archive's `mirror.py` was not executable. All three are mended.

## Faults under load

Clients recorded what they sent and got back, and checkers that share no code with the project compared that with the promises.

| Build | Servers | Faults | Applied edits | Result |
| --- | --- | --- | --- | --- |
| `ecd98d8c` | 6 | A partial cut, power losses, a rolling restart, late and doubled datagrams | 53,564 | Held. One `held` was reported, and was true: the checker's own probe held that path. |
| `f8578253` | 6 | Power losses, pauses, restarts beside a dead server, a surge, a wipe, a frozen disk | 58,992 | Held. One server was ready without some boards, but had been down for four times its `--replace-after`, and had rightly lost them. |
| `826174b5` | 9 | A surge, a flood, frozen, full, wiped and old disks, power losses, flapping and one-way cuts | 51,964 | Held. |
| `cc4bcc99` | 4 | Kills, power losses, cuts, drains and resizes, while every replica's history was compared | 51,306 | Held. |
| `f8578253` | 3 | Two members [restart together](../decisions/restart-together.md) beside a dead third, 11 times | 10,433 | Held. They went on in about 15 s on their own disks. With an old or wiped disk, or after a reboot, they waited. |
| `087fcf2d` | 6 | A partition, a frozen disk, pauses, a power loss | 16,821 | Nothing was lost. The checker again missed two replicas on a server that had been down for longer than its `--replace-after`, since it expects fixed rosters. One edit was `unknown` 4 s into a partition, where a refusal is due after 2 s. |

The script with the live upgrade passed on `087fcf2d` too. `./tessera torture` passed for five minutes on `82ae4689`, though some boards refused edits for 6 s after all servers were killed.
On `047d997a` its episode `lost servers return` kept every promise but failed as incomplete, because one board confirmed no edit in the 3 s that it has to get ahead of its survivor. That is our reading of "four lost no edit", and the machine's load was then 200. A longer run of such episodes met the tester's own time limit, and gave no verdict.

Two scenes were staged on three servers:

- A survivor lacked 1,179 edits of its history when its peers were declared lost. Once those were adopted, the history was whole, and had none of the five edits that they had confirmed after the cut.
- Lost servers that were started again out of reach confirmed edits after 14 s, which is the guard that the same decision gives up. When the network healed, it was the survivor that was fenced. After `adopt`, the kept copies had every one of those edits.

## A second reading of changed tests

`RosterChangeTest.aLeaverThatAsksToJoin…` still fails if its guard is removed. The changes to `TrueHolds` and `TrueAnswers` excuse only edits with `ifSeq`. `ThreadPlacementTest` and `BatchingPolicyTest` follow policies that were changed on purpose.
`HonestErrors` leaves deleted boards to `TrueDeletions`, which does judge them. It has one weak spot: it takes the present era from the very answer that it checks, so it would believe a server that invented one.
The excuse that `LogModelTest` now gives to ledgers which a full disk has evacuated is the one that it gave to other evacuations, and needs the ledger to be flagged as damaged.
