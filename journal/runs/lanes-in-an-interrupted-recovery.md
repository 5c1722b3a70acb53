# Lanes in an interrupted recovery

**Decision:** an empty lane takes its cluster id from lane 0, and never from its mirror. A recovery of the directory waits only for first lanes. This still holds.

## The problem

In seed 72002673 (commit a5d0fb28), the directory's survivor crashed after the servers had taken the new id, and before the era began. Every mirror thus still named the former id.
Then a server with three lanes was wiped. Lane 0 took the new id from the seeds, and the others took the former one from their mirrors, so the server fenced itself.

That showed a second fault. `accept-loss` waited for those lanes as silent, and they could be adopted only by a working directory.
The operator could have named the running server as lost, but not if it held the directory's last copy, since such a server is refused as lost. A crash during an adoption, or one old lane, leads to the same state.

## The fixes

Each of the two makes the seed pass by itself. The same holds for seeds 73026669 and 73031604 (commit a58d4c3a), in which the empty lanes were added at a restart.

- A lane asks lane 0 in memory for its first id. Lanes now differ only through an adoption that is under way or was cut short, or through their disks.
- The directory is only ever on lane 0, so no other lane is a possible holder of it. Other boards still wait for every lane, which can be adopted by then.

## What we rejected

- We first let a lane pass over the mirror's id if its links had heard another from lane 0. The seed still failed, and we did not look further, since asking needs no such knowledge.
- One id for the whole server would let an old or wiped lane 0 adopt the others with no command ([one-server-of-many-lanes.md](../decisions/one-server-of-many-lanes.md)).

`LanesAfterALossTest` has a scenario for each fix.

## Two more seeds with lanes (commit a58d4c3a)

In seed 73009869, `status` listed a lane as unadopted, where it should list the server. The two print alike, so users would only have seen a server twice. But the simulated operator passed the id on to `server adopt`, which found no such server.
The list now names servers. A scenario had hidden this by converting the id itself.

In seed 73010463 the check was wrong. Its last edit went through the sequencer, and took its `at` from that server's clock, which was 41 minutes slow. Such an edit may be `expired` (P37, P49).
It had passed so far because a replica expires nothing that is fresh by its own clock. Here the edit came in on another lane than the replica's, and was answered as expired.
Only that answer, to an edit with such a time, is now followed by a second edit, through a server with a tame clock, and that one must be confirmed. Correcting the clocks first would have checked less.
