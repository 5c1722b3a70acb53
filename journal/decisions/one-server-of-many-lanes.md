# Showing several lanes as one server

**Decision:** any lane answers for its whole server by asking its siblings in memory (`Siblings`), and other servers ask only lane 0. A lane's id prints as its server's name.
Each lane keeps its own cluster id, and a server is fenced while any of its lanes is. This still holds.

## The problem

A lane is a complete node. Left alone, it would answer `/readyz`, `/metrics` and a `local` watch for a fraction of its server, and `accept-loss --lost s5` would overlook a copy on any lane but the first.
The contract names servers, and clients cannot choose a lane.

## Who merges

| option | why not |
| --- | --- |
| The gateway merges, route by route. | The simulator would not run that code. Surveys and adoptions arrive from peers, and would need a second mechanism. |
| Lanes publish their state in shared fields. | A lane that is stuck goes on looking ready. Lists of replicas would be built in every turn, or be stale. |
| The fleet surveys each lane as a server, and the report merges them. | Eight lanes mean eight times the sessions. Worse, the list of lanes would come from the directory, which is what a recovery cannot trust: a lane whose registration was lost would never be asked. |
| **The lane that is asked asks its siblings.** | Chosen. The process always knows its own lanes. With one lane the call is direct, so such a server pays nothing. |

None of these is on the path of an edit, so they were not timed.

A survey's answer has each lane's incarnation, and so tells three cases apart. A lane that runs has listed its copies. A lane that the server no longer has, after a wipe, holds nothing and is no survivor.
A lane that follows another directory is silent, so it stops `accept-loss` as a silent server does, [except for the directory](../runs/lanes-in-an-interrupted-recovery.md).

## Names

Translating every answer and event in `core` would copy each of them, and would miss the names inside messages and log lines. Instead `ServerId.toString` gives the server's name, and the clients' JSON uses that.
A new message is thus right by default. The price is paid in tests, which can fail with "expected [A, B, C] but was [A, B, C]".

## One cluster id, or one for each lane

We first meant to adopt a server in one step, with lane 0 as its record. But the lanes have separate logs, and neither order of writing is safe alone.
If lane 0 goes last, a crash strands the others in a cluster that the operator may then give up. If it goes first and the others follow it, then a wiped or old lane 0 adopts them with no command, which may supersede a working board.

So each lane changes its own id, and lanes of one server that differ meet as any two servers do. Every mixed state is then one that the fence handles already: at most one side serves, so the server as a whole is fenced, and it is listed for `server adopt`.
Three rules were added. The keeper judges the holdings of all lanes together, so no lane joins by itself while a sibling needs the operator. Different servers meet only through lane 0. After a start, no lane serves until every sibling has said whether it is fenced.

## What we got wrong

- We took `/v1/cluster` and `/v1/placement` for mere copies of the directory. They also use the failure detector and the local replicas, so lane 0 named a dead sequencer first.
- A lane of a server that is no keeper asked a keeper where its sibling's board was, and so could not find it in a partition.
- The hint about a wrong secret was logged only while a server had never had a session, and siblings have sessions.
- Every lane logged the same failed peer, and the same fatal error.

Running the existing scenarios with `-Dtessera.lanes=3,2`, and the tests of real servers with `TESSERA_LANES=3`, found more than the new tests did.
Most scenarios that fail that way only compare a lane with its server, or count messages between siblings.

## Real servers with three lanes

All of these ran on a machine that was overloaded several times over.

- `./tessera torture --seconds 300 --rate 300 --report-timing`, seed 1799422403189, broke no check. REFUSALS_END was `slow` 63 times.
- A run of eleven episodes of recovery, seed 1799423457102, kept 40 checks and broke RECOVERY. An `accept-loss` of the directory took effect, but its answer was `unknown` after 5 s, and every repeat was turned down because the directory had a majority.
  That is what the manual says, so the episode now takes that refusal, but only after an attempt without an outcome.

## Limits

Each lane has its own cache of boards' locations. A server that is no keeper and is cut off from all of them may therefore find a remote board through one lane and not through another.
After a wipe, the other lanes rejoin their boards only once lane 0 has recorded the cluster's id, which takes a mirror or a replica of its own.
The p99 in `status` is that of the slowest lane, which is never too low. The histograms in `/metrics` are merged exactly.

`WholeServerTest`, `LanesAfterALossTest` and `OneServerTest` have the scenarios.

## A board that changes lanes under a waiting watch

In seed 94015021 at `6b5ec223`, a `local` watch waited on a lane with an old disk while the board rejoined that server on another lane. The first lane then caught up, and said that the server had no replica.
That had been true when the watch was asked, but no longer was. The server now looks for the lane once more before it says so.
