# All-clears for kept copies

## The problem

Two testers lost a kept copy by wiping its three servers in turn, each after the last had answered 200 to `/readyz`. Readiness waited for replicas, histories and the audit log, but the copies were duplicated in the background. Four servers lost 561 of 1,100 small copies that way.
A frozen replica had no duplicates at all, and could stay frozen for ever.

## Options

| Option | Verdict |
| --- | --- |
| Delete the duplicates, and keep a copy's server unready until an operator has deleted the copy. | Rejected. A script waits only for the server that it has wiped, and operators would regain capacity by deleting last copies. |
| Every server waits for all copies after each start. | Rejected. One copy for which nobody has room would take a restarted fleet out of its load balancer. |
| A new disk asks for the fleet's status. | Rejected. Each server of a new fleet would survey all the others. |
| A new disk asks a whole mirror whether any copy is short of servers. | Chosen (`CopyRefill`). The question is a nullable field of an existing one, so it works before finalizing. |

The mirror answers only once it lists the asking process, since the registration is what erases the former disk's rows. A disk that is not new notes which copies its own mirror had on record for it before it registered, and waits only for those that it lacks. A server that has only an excerpt cannot do that, so wipe it instead of restoring its disk.

A copy holds nobody up if its servers are down or removed. Nor does one that they cannot read, which they note in the directory after three failed replays or 30 s without progress. Without the note, a copy that is being read after a restart would look the same. A lack of room does hold a new disk up, because the next wipe would lose the copy.

## What else was wrong

- A lane reported over 1,000 copies in parts, and the first part erased the others from the record. Until the next part came, no all-clear knew of them. Additions are now sent alone, and a whole list replaces one range of names at a time.
- `ok-to-stop` passed over a copy that had not been read, or was not on record yet. It now compares the record with the server's own count.
- A first replay that failed was never repeated, so that copy was never duplicated.
- Copies went one at a time, with several syncs each. Up to sixteen small ones now go at once, and fewer after a failure. On four servers that shared four busy cores, 1,100 copies then had their holders within 60 s. Before, 140 were still on one disk after 200 s, on another overloaded machine.
- A copy was released if the board's last edits had its ids and hashes, which a writer can make collide. Every edit's bytes are now compared. A copy whose last edit is only in its checkpoint stays.

## Frozen replicas

A frozen replica is sent like any other copy. It keeps its name when it is set aside, or every loss would leave two copies with one content. If its board goes on from it after all, the duplicates are found redundant in the usual way.

Keeping the name first lost a copy in the simulator. Replays were told apart by name, so a replay of the frozen log, which had meanwhile been erased, passed for one of the copy. That looked empty, and was released. A replay now belongs to one log.
