# Only 64 servers keep the whole directory

**Decision:** Up to 64 servers (*keepers*), with the directory's own members and the seeds, hold the whole directory of
boards. Every other server holds only the entries for its own boards (an *excerpt*), and asks a keeper about the rest.
**Commit:** `4a9766b`, then `57661d5`. **Status:** still holds.

**Problem.** Every server kept a full copy (a *mirror*) of the directory, at 690 bytes a board: 0.8, 3.3 and 13 MiB in
fleets of 50, 200 and 800 servers. Each server also applied every change to the directory, so a fleet of 3,200 servers
with 80,000 boards could not even be simulated. We had kept full copies because a server with less would have to ask the
directory the first time that it moved a ship to each other port's board.

**Weighed.** Only the last was built.

| | |
| --- | --- |
| Pack the entries | Perhaps a fifteenth of the bytes, but the same slope, and everyone still applies every edit. |
| Share the boards out within each cell | A tenth, with three copies. The same slope again. |
| Share them out over the fleet, by hash | Flat everywhere. But listing and `status` would need every shard, and shards would move as servers join. |
| A fixed number of whole copies | Flat for all but those, which cost what the directory's own replicas do anyway. |

**We chose 64 keepers**, the first to join in each zone. The directory's members and the seeds keep it whole too.
64 is the root of the largest fleet, so a keeper feeds about as many servers at most; and a fleet of up to 64 works as it
always did. By number alone, zones that start one after another would have put all the keepers in the first.

Any other server has an **excerpt**: its own boards, their servers, and the keepers. It is fed entries and not
edits, since an edit can be applied only to the whole. It asks a keeper for any other board and remembers the
last 4,096 (`BoardLocationCache`); new boards, commands and listings are referred to one (`DirectoryRequestHandler`). A keeper answers from
its mirror, so the directory is still on the path of no edit. It is asked only before a 404, as before.

**Absence proves nothing any more.** A whole mirror knows a group to be deleted by lacking it, and replicas are erased on
that word. An excerpt is told of each orphan by name, and a server asks about whatever it finds on its disk that
its excerpt lacks (`ReplicaLifecycle`). A server may also give up the whole while it waits for the directory, so each
place that concludes something from a missing entry looks again first.

**What we missed.** A new excerpt replaces the old, orphans and all, so a server forgets a deletion whenever it changes keepers,
and a late peer can then open the group again. Seed 5610 crashed on that. We took it for a mirror going back in time, and only
kept the new replica from reusing serials. A trace showed the same `seq` before and after. The real harm was that the empty replica
went back into a view that named its incarnation, and was proven by that: with three such among five, a deleted board ordered new edits
at positions that were taken. Now a server remembers for its life which groups it dissolved, and such a replica starts with a promise above
all their views (`TombstoneStore`). Keeping the orphans would not do, as that table is bounded; refusing the group would turn a wrong mirror's mistake into a lasting one.
That was not enough after a restart, and a server now [refuses the group until the directory lists it again](remembering-deletions.md).

**The price.** A server's first request for a board elsewhere takes one more round trip. One that reaches no
keeper serves its own boards and those that it remembers, and refuses the others, `/v1/placement` and `status`; what it
remembers does not outlast a restart. Dead keepers are not replaced until they are removed.

**Evidence.** `ExcerptTest` tells eight stories, and in two of five of the swarm's seeds every server that is no seed has
an excerpt. [fleet-at-scale](../runs/fleet-at-scale.md) has the figures. No run of real processes has had more than 64
servers, so excerpts have not yet crossed a real network.
