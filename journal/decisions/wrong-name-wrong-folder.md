# Surviving a duplicate server name, or a data folder from another cluster

**Decision:** The link handshake catches both mistakes. It turns away a second server with the name of one that is
running, and a server with an empty disk joins only the cluster that its seeds name. **Commit:** `7325f4a`, then
`ce69e9a`. **Status:** still holds.

**The problem.** An operator may start a server under the name of one that is already running, or on another cluster's
data folder. The plan was to catch both mistakes in the directory: a server would look up its name before it registered,
and would stop once the seeds proved to belong to another cluster. Both checks come too late, because the handshake has
already done the harm.

**A second server of one name.** Reading the handshake showed that its first greeting would begin a
session at each seed and retire the running server there for good, before it could see any directory.
So the links decide (`DuplicateNameDetector`): a new incarnation at a new address waits up to a second while the
incumbent is asked whether it still runs, and is turned away if it does. A restart at the same
address does not wait. A server that has no session with the incumbent cannot know, and admits the
newcomer.

**A stray folder beside an empty disk.** An empty server has no cluster id, so it met anyone who had
the secret. The first test of this passed, because both clusters had happened to put group 1 on the
same five servers. With different rosters it failed: the stray server told the empty one of its own
group 1 before any seed had answered, and the empty one never became ready, though the stray had
stopped. Now a server without an id meets only the cluster that a majority of its seeds name, or
after a second the most of those that answer.

We also considered holding back group messages until the directory had told the id. That needs a
buffer for every stream, and makes a wiped server useless whenever the directory lacks a majority.
The price of what we chose is smaller, but real: a wiped server that reaches no seed at all stays
out of its groups until it does.

**The id is saved with the first replica.** At first a server saved it only when its mirror arrived. In seed 7137462 a wiped seed server
rejoined two boards while it could get no mirror, and then the other two seeds were wiped. After a restart no seed could name the
cluster, so all three refused every other server for good, and every group that needed one of them stalled. A server now saves the id that its seeds
name as soon as it opens a replica (`ClusterIdTest`).
