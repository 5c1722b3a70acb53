# A recovered directory is a new cluster id

**Decision:** `accept-loss` on the directory gives the cluster a new id in the same lineage. The servers that answer promise that id on their disks, and each takes it at its first contact with one that has. **Commits:** "discovery: give a cluster's id its ancestors, and adopt a server in one place" and "control: give a recovered directory a new cluster id, and adopt its servers".

## The problem

Boards now follow the highest era that the directory has issued. That is safe only if there is one directory to issue eras. A trial that kept one cluster id failed on real servers: a former sole survivor returned with an era from its own directory, and froze a working board. The two directories also give the same group numbers to different boards.

Servers with different ids have no session, so a new id separates the two sides with a mechanism that exists already. What was missing was a way to move a running fleet to a new id. Restarts were ruled out, because restarted members may need `vouch`.

## How the servers get the id

| Option | Verdict |
| --- | --- |
| Force the directory first, and let its mirrors carry the id to the servers. | The new era would exist under the old id for a moment. A survivor that crashes then, and returns later, freezes the rightful directory. |
| Order each server to change its id, and then force the directory. | A crash halfway leaves two sets of servers that cannot talk, and neither has a directory. The repeated command would find half the fleet silent. |
| Force under the new id, and then call each server across the ids. | One server must call the whole fleet, and its crash leaves the rest to `server adopt`. |
| **Have all promise the id, force under it, and let each follow at its first contact.** | Chosen. Before the force nothing has changed, and after it no further order is needed. The promise travels along the survey's tree. |

The id is derived from the incarnation of the process that holds the chosen copy, which is random. A freshly drawn id would let two overlapping commands overwrite each other's promises.

A promise that outlives a failed command is dangerous. The survivor may have taken the id and crashed, the old directory may have come back, and the survivor's return would draw the whole fleet to a directory that never began. So a server withdraws its promise once its old directory passes a barrier.

## Sessions

The first version ended every session when the id changed. Two things went wrong. The answer to the command itself was lost whenever a server had passed it on to a keeper, so the operator saw `unknown` after a success. And an ended session retired the peer's alias for good, which the peer takes as a sign that another process has its name.

Now a server that moves to a descendant keeps its sessions with servers of the former id. They deliver nothing, and resume when the peer follows. In `AdoptionTest` a board that is edited every 20 ms fails no edit during a recovery. Any other adoption still ends all sessions, because queued messages may be about a rival's group. Such a session ends under a renewed alias, so the two can meet again.

## What the id remembers

The id's *generation* is the directory's era. A group's number holds the era of the directory that made it, and a directory of era *d* issues boards' eras above 64 × *d*. So two ids' last common generation says which groups and eras mean the same in both, and no record of each era's issuer is needed. A board with more than 64 losses under one directory counts as a later generation's, which at worst makes a kept copy too many.

Only the last eight ancestors are kept, in 51 bytes. All 127 would have doubled the size of every hello. The offset of a recovered directory's `seq`s is the id's random half, so it needs no field either.

The directory records the id by an ordinary change just after its first view, and issues no board's era until then. Putting the id into the view would have needed a second rule for replaying old views.

## What the tests found

- A survivor that crashed after it had logged the order, and before its first view, waited for good. Only its process could begin that era, and the repeated command saw no lost server on the new roster. The command now also takes a directory whose latest era is in no log. Crashing at fixed steps missed this on most seeds, since the window is one sync wide.
- A server that had rebuilt the directory used to refuse later claims to rebuild it. With a new id it was merely silent, and two rebuilds succeeded. A claim now ends when a silent server has answered a greeting from a recovered cluster.
- A server that was told of rivals, and was adopted while it judged that report, took its new directory for a rival and fenced the fleet.
- An adopted server froze the rightful board a second later. It had kept its session with a server of the ancestor through a partition, and had sent a status of the rival's era into it. When the ancestor adopted it back, the ids matched again and the status was delivered. The first guess was a status left in the queue of a dropped peer, and emptying that queue changed nothing. Now every session ends in such an adoption, whatever the peer's id.
- Seed 1737 repeated the command with the same two survivors. The group took that for a repeat and kept its era, while the id moved on a generation, so the directory never recorded its id.
- In seed 2403 a server with the former id ran beside a directory whose era had not begun. It could not be adopted, and the repeated command asked for it to be started. Such a server now need not be named.
- In seed 1617 an empty seed learned the new id without its ancestors. A server of the ancestor took it for a stranger, and stopped. Hellos now carry the ancestors, and have grown from 448 to 512 bytes.
- Seed 52041399 showed that this was half a fix. An empty server that had met its seeds before the recovery heard the new id within a session, which carries no ancestors. It recorded the bare id when it opened a replica, meaning to add them later, took the seeds' earlier hellos for another cluster's, and stopped.
  More patience in `ClusterCheck` would not do, since a bare id also misleads every server that hears it. So a server now takes an id only together with its ancestors, from a hello or from the directory, and greets a seed again when its session names a new id. The later repair is gone.
- Reading the code after the case of the session showed two more ways for a rival's era to outlast an adoption: a report of rosters that is being retried, and entries that wait to be offered. Both changes now name the directory that they are meant for.
- Seed 780 puts a member of the directory on a disk from before the recovery, and restarts all the others. The directory waits for that member, which waits for a working directory to adopt it. `vouch` ends that. Letting listed members join without a barrier would end it too, but a server that was declared lost and has a successor of the same name would then join a directory that nobody has seen working. We kept the wait.

## Folders of earlier releases

The same change migrates them. At its first start, each server hashes the founding id with the era and the time of each recovery in the latest roster of the directory on its disk (`FormerRecoveries`). Servers that knew the same side agree without talking. A stale mirror gives an ancestor's id, and its server joins as a late one. Old logs replay unchanged, since only the new change touches the header.

Disk format 7 has eras but no times, so two of its sides in one era get one id, as they had before. Format 6 has neither, and its recoveries get no new id.
