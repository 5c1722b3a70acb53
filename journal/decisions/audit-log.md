# Where the audit log is kept

**Decision:** Each run of a server writes its own journal of administrative actions, ahead of the actions, and copies it to
two other servers without any quorum. **Status:** still holds.

**The problem.** An admin's token deleted a board, and left no trace. The record must outlive any one server, and must also be
written for `vouch` and `accept-loss`, which are used exactly when a majority is gone, often the directory's too.

Weighed and not built:

| option | why not |
| --- | --- |
| In the directory's state | It cannot be written while the directory is down, and `accept-loss` of the directory may lose its latest edits. A record for each board would also be added to every keeper's mirror and to every snapshot. |
| A board of its own | It loses its majority in the same failures. It would also have to be hidden from placement, backups, drains and every count of boards. |
| A local file on each server | It is lost with the disk, and replacing disks is routine. |
| Copies on the directory's servers | Every server would talk to those few, whose load must not grow with the fleet. |
| Copies on every server | Making 100,000 boards writes about 40 MB, which every server would then receive and sync. |

**The choice.** A journal has one writer, so its copies are prefixes of each other. They need no order, no election and no
merging: one server asks another for its length, and sends the rest. The name of a journal is its author's incarnation, so
a server that returns with an old disk never writes different bytes at the same offset.

The request is recorded before the action, and the outcome after it. Recording only afterwards would lose the trace of
an action whose server died before it answered. The price is a round trip and a sync before each action, which concurrent actions share.
Edits never touch this code.

Copies go to servers of the same cell, which are neighbours already, chosen by rendezvous hashing with other zones first. Every holder
follows the same rule, so repair does not depend on the author. A server that has no boards yet may know nobody in its cell. It then sends its own journal
to the servers that are numbered next, and passes on no other. At first it took any server that it knew, which loaded the keepers and carried copies from cell to cell.

**A wrong guess.** At first a server synced its own entry before it sent it, refused actions while it could not, and tried silent servers two at a time, for over a second
each. With full disks nobody could delete a board, and the last survivor of a cell could take 20 s to act. The entry is now sent from memory, and no action waits for over a second.

**What it does not do.**

- After a second the action goes ahead with its record on one disk, or on none if all are full. Refusing would forbid the rescue of a cluster from its last survivor.
- Listing asks every server, because no server holds everything in a large fleet.
- Journals are never shortened, and are not part of a backup.
- The random simulation does not run it. `ReplicatedAuditLogTest` runs it on real files and links in simulated time, with loss, crashes and wiped disks.
