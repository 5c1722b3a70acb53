# Recovering the directory, checked on real servers

## What was run

Fleets of five to seven real servers lost their directory under load. Each server had a client that sent edits, resends, moves and both kinds of read, and a WebSocket watcher. Four sessions of the Java client edited and watched throughout.
After each story an operator did what `status` and the guide said. The record was then checked: every confirmed edit that was still on a disk is on its board or in a listed copy, no `seq` has two edits or two hashes,
one side confirms after a heal, no board is 404, no server has exited, and every watcher has caught up or knows that it is stalled.

The stories were these, with 900 to 4,700 confirmed edits each:

- a true loss, then a rebuild from a mirror, with servers that return late, wiped and on old disks;
- a mistaken loss with boards made and deleted on both sides, once with each side adopting the other;
- a former sole survivor that returns, and two recovered directories that meet;
- a survivor that never heard of a board whose servers are all away;
- losses in a row, with a kill or a pause as soon as the first server changes its id, in `accept-loss` and in `server adopt`;
- a restore beside cut-off old servers, with pinned servers, with one name for all seeds, and after a trial restore;
- two upgrades from b7cd8d86, after one recovery and after two, with servers away.

No story lost an edit of a board that nobody had deleted, reused a `seq`, or ended a server.

## What it found

**A watcher of the losing side was live and silent for ever.** It had seen a `seq` near 7 × 10^13, the adoption set that era aside, and the board went on from 1,018. A watch never goes back, so nothing could be sent.

| Option | Outcome |
| --- | --- |
| Make the board jump past the era that was set aside. | Not built. It would heal the clients, but a jump is tied to an era, and a directory may not issue eras in its descendant's range. |
| Send the older snapshot. | Rejected. The API promises that `seq` never goes back. |
| **Say `stalled`.** | Built. A replica already passed a barrier to find that a watcher is ahead of the board. Both client libraries took any majority for the end of a stall, and now want one that has reached their `seq`. |

Such a client still has to be reloaded.

**A recovered directory kept one member for up to 25 s.** It tried to grow onto the servers that had just been declared lost, since nobody had reported them down. A heal in that time let the old majority outrank a fleet of three running servers.
`accept-loss` now reports the silent servers that it names, and the directory had three members at the first look, 2 s later. We first did the same for a board's loss, but there the directory works and hears of them anyway.
Four scenarios had relied on the delay to choose the directory's members.

**An adopted server never got back a board that only its own side had deleted.** It stayed unready, the board lay on two disks, and `status` showed nothing. The members had asked for the replica once, before the new mirror had come.
The server now opens the replica when its mirror takes the deletion back. The first scenario passed without the fix, which nearly made us drop the right guess. It failed on 3 of 12 other seeds.

## What stays as it is

- If the side that goes on has deleted a board, the other side's replicas are deleted too when their servers join, even if they have edits from after the parting. They are set aside for a week, like any deleted board, and `server adopt` does not list them.
- A board whose name was used again is in `board list` as `recovered-N.NAME`, but not in `status`.
- After a restore, old servers go on confirming edits for as long as most of their seeds are off.
