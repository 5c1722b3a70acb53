# The directory after it has lost edits

**Decision:** Each `accept-loss` on the directory begins an era with its own range of group numbers and of `seq`, and servers offer back the boards that it forgot. **Commit:** "directory: begin an era after a loss, and adopt the boards that servers still hold". **Status:** still holds, but rival sides are now told apart by [a new cluster id](a-recovered-directory-is-a-new-cluster.md), and no longer by skipping eras.

## The problem

The directory numbered groups with a counter in its own state, so a loss of edits rolled the counter back. On real servers, a new
board `hamburg` got the number of the forgotten `rotterdam`, and a token for `hamburg` read and edited rotterdam's plan. The
simulator missed this because its `accept-loss` waited for a moment at which nothing would be lost.

The rollback had three more effects. A mirror that was ahead refused every snapshot until the directory had passed it. A group
below the counter and not on record counted as given up, so its replicas could be erased. A server that had restarted in the lost
edits would find its former incarnation on record, and stop because "another server has taken the name".

## Options for the numbers

| option | verdict |
| --- | --- |
| Random 31-bit numbers | With 100 forgotten boards and 10,000 new ones, the chance of a repeat is 1 in 2,000. |
| Wider random numbers | They are right, but the number is the key of every ledger, stream and bulletin, so old data folders would not load. |
| Ask all servers for the highest number | A server that is down either blocks the recovery or is missed. |
| An edit that skips numbers after the loss | The survivor's own unfinished edits are resent in the new view, and can take a number first. |
| **An era, taken from the roster in the view itself** | Chosen. No edit can come between the loss and the leap. |

A decree now adds a multiple of 2^20 to the roster's epoch instead of 100, and the era is the epoch divided by that. Decrees in older data are thus
in era 0, and replay as they did. The directory's header has no era until the first loss, so its hash is unchanged too. An era has
2^22 group numbers, which leaves 511 eras. `seq` leaps to the era times 2^40, as ZooKeeper's zxid does. Mirrors, excerpts and
barriers therefore needed no second notion of order: whoever saw the lost edits is simply behind.

A decree builds on the latest epoch that the survey found, and not on the survivor's own. Otherwise a survivor that slept through
the first loss would repeat its era. An era can still repeat if every server that ever heard of it is named as lost and one of them
then returns with its disk, which the command's warning forbids. Even then a replica refuses a request that names another board.

The survivor delivers the rest of its log before the new view, and the lost servers may have confirmed other edits in those places. So
the directory's replica shows nothing between a decree and its view, and the era drops every founding under way.

## Adoption

A replica knows only its name, app and roster, while a mirror knows settings, deletions and servers but may be gone. Both are offered.
A server's number is only its place in the tree of mirrors, and may be given out again without harm.

The directory cannot wait for all servers, since it may have forgotten some. It waits 5 s, which only makes a clash of names rare. If
one happens, the board that has the name keeps it, since clients may be using it. The other is kept read-only under another name.
Renaming it in its own order was rejected: its holds and its history name it to other boards.

## What went wrong on the way

- At first any mirror could offer a board's size. In one random run a removal then never finished, most likely because a stale offer had undone
  the resize that allowed it. `aMirrorThatWasBehindTheSurvivorDoesNotUndoAResize` shows such an offer. Now only a mirror that was ahead of the survivor offers anything.
- The first random story gave new servers true clocks in fleets whose clocks had leapt, lost disks that boards had just moved onto, and
  picked survivors with flipped bits. Those were faults of the story, which now stays within the assumptions for every board.

## What checks it

`DirectoryLossTest` has the scenarios, and its namesake in `server` runs the story above on real processes. About one random run in ten ends
in `DirectoryLoss`. [`AcceptedLosses`](checking-real-losses.md) judges what the directory may lose there. `FoundedOnce` now also requires that no two boards share a group.
Two scenarios run without the checkers, which know a board by its name and expect a survivor on the latest roster.

The scenarios passed on seeds 1 to 100, and so did 2,000 random seeds. The planted bugs `reuse-group-numbers` and `forgotten-is-given-up` were
caught at seed 14, and `adopt-from-mirrors-only` at seed 339. Three data folders written by `6a7a74d`, with a decree in the directory's log, were
started by hand with this code, and their replicas agreed.

## What is left

A survivor whose own mirror was lost could at first take no command. It now [recovers the mirror from its replica](mirror-from-own-replica.md).

A returning server may serve an old board under a name that another board has taken, until it hears from the directory. To that server, the loss looks
exactly like a directory that is down, and known boards must work then. We therefore left this, and [the promises](../../testing/torture/promises.md) exclude it.

A founding that was under way at the loss may leave an empty replica without a name, which is never erased.

## What a review found

If operators on both sides of a partition accepted a loss, both began the same era. Two new boards then got one group number, and
one of them was 404 after the heal (`groupsDoNotRepeatWhenBothSidesOfAPartitionAcceptALoss`). A decree now skips one era for each server
that ranks before its first survivor. Disjoint survivors of one roster thus get different eras, the later one prevails, and it adopts the other's boards.
Sides that know different rosters, or that decree twice, can still share an era. A random era would make that rare, but 511 eras are too few for it.
The change to `FoundedOnce` only adds a rule.
