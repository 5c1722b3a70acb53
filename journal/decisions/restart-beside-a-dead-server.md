# A restart beside a dead server

**Decision:** a restarted process inherits its predecessor's proof, through a mark in the machine's memory or, after a clean stop, through a deposit with one peer. Rosters do not shrink.

## The problem

A restarted server could not tell that its disk was current, so it counted for less until a flush. With one zone of three down, one clean restart left 64 of 225 boards on nine real servers waiting for `vouch`, boards of five and seven among them.

## The options

Each was modelled in `inherited-proof.pml` first. The two that were built ran in the simulator with nine servers and 30 boards of three, five and seven replicas, and with one zone down.

| Option | Safety | Result |
| --- | --- | --- |
| A mark of a clean stop on the server's own disk | Loses an edit, because a copy of the disk has the mark too. | Not built. |
| Shrink each roster to its living members | Loses an edit to one old disk, as described below. | Built, and removed in the next commit ("try shrinking rosters to their living members"). No board waited, even after a loss of power. But the zone's loss caused 44 proposals of rosters for 31 groups, and its return would cause as many again, each with a copy of the board. |
| A mark in the machine's memory | Holds. | Chosen. It covers `kill -9`, crashes and SIGTERM on the same boot, and costs two stores to memory for each sync. |
| A deposit with one peer at a clean stop | Holds. | Chosen as well. It covers reboots and new containers, which is how most rollouts restart. |

With the two chosen ways, all six living servers restart in turn, by each of three kinds of stop, and no board waits and no roster changes (`InheritedProofTest`).
The model holds with both together through three view changes (24 million states), and deposits hold with five servers (11 million).

Shrinking was believed to need no new quorum rule, since every entry of a roster of two is on both disks. That is true until the roster grows again. Servers 0 and 2 can then confirm an edit before server 1 learns that the roster of three is installed.
If server 0 comes back with an old disk, the whole former roster reports, and neither member has the edit. A stricter rule might mend that, but not the storm of changes.

## Why no quorum rule changes

An heir has all that its predecessor acknowledged, and the predecessor has ended. So it is the same as a process that was paused, which the rules already allow for. That includes a start on another machine in between, which moves no mark:
that process was not proven, so a quorum logged its admission, and any later quorum discounts the heir. The variant `TRUST_OUTDATED` shows that this is needed. The first run of the model lacked it, and failed.

The second run failed because the model let a deposit outlive a flush. A copy from after that flush then had the record, and lacked a later edit.

## Choices within the design

- **One place for each proof.** Keeping the mark valid beside a deposit, or depositing with every peer, allows two heirs. So a replica deposits only if its group would otherwise stall. For all other groups the mark is better, since it does not depend on one particular peer.
- **A deposit for each group, and not one for the server.** A serial number in the directory was the first idea. But the directory can be the stalled group itself, and a single witness can be the next server to die. A member of the group is needed for the quorum anyway.
- **An heir waits for a proven peer.** Without that, two of three servers that were killed, declared lost and started again out of reach would resume their old era and confirm edits, which they could not do before. The price was that a board waited if all its living members were down at once, until [the directory's answer](restart-together.md) came to do as well.
- **The mark holds a batch's number, and not only a process.** A copy that was taken while the server ran names the same process. The number also exposes damage to the last batch, which otherwise looks like a torn write.
- **The mark is named for the folder's path.** A wipe then overwrites it, and no marks pile up on a server.

## A bug that random seeds found

An heir could report as merely intact, and take up its proof a moment later. If the third member then dropped out, the coordinator saw a quorum in the statuses but none in the reports, and waited for its timeout of 15 s. It now judges a member by its report once it has one.

## A true `vouch` and one old disk

The first model had no `vouch`, and the argument above fails with it: a process that is vouched for is admitted without a majority of other servers, so a member that is cut off never learns of it.
On three real servers, s2 deposited with s1, s1 was cut off, and s2 was vouched for and went on with s3. Then s3 died, and s2 was started on a copy from just after its stop. It got the deposit back from s1, and the two lost every edit since the `vouch`.

The first fix let a log that ends before the mark drop its record of a deposit ("let no disk that is behind the boot mark claim a deposit"). That helps only on the same boot and path.
Now the record names the peer, and a `vouch` has no effect while that peer is out of reach. A peer that is in reach has spent or lost the deposit. The price is an `accept-loss` if that peer is gone for good.

A mark has the same weakness if a folder is copied to another place and vouched for there, and the original is then started beside a member that was cut off all the while.
Those two see exactly what they would see after an ordinary restart, so no rule can stop them. At first a warning told the operator to keep the original off, which was no fix.
But the copy can tell that it has moved. Each replica now logs where the mark with its proof is, as a hash of the machine's id, its host name and the path, and takes no `vouch` in any other place.
In the same place, its own start has overwritten the mark. The boot's id would not do, because a `vouch` is mostly needed after a reboot. The price is an `accept-loss` for a disk that is moved to a new machine beside a dead server.

The model now has both cases. `VOUCH_ANYWHERE` and `VOUCH_WITHOUT_KEEPER` each lose an edit, and the two rules together hold.

## What is left

A deposit is lost if its holder stops before the depositor is back. With one zone of three down, stopping both servers of a second zone in turn left one board of five replicas waiting for `vouch`, out of ten boards.
The holder could log its deposits for its own heir, but that needs a place in the model first.

A server that loses its power beside a dead one still needs `vouch`, and so does one that is rebooting when the other dies. `vouch --server '*'` now does that for a whole fleet.
