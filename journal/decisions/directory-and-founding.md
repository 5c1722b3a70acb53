# The directory of boards, and creating a board exactly once

**Decision:** The directory, which says where each board is, is itself a replicated board, and its state machine chooses
the servers for a new board. Servers look boards up in a local copy (a *mirror*). **Commit:** `ef1570f`, then `0b6e4d4`.
**Status:** partly superseded by [excerpts](excerpts.md), [moving-boards](moving-boards.md) and
[placement](placement.md): only some servers mirror the whole directory, mirrors are stored on disk and fed along a
tree, and placement looks at a few cells instead of every server.

**The problem.** Any server must be able to find any board, and may answer "no such board" only when that is true. The
cluster must create 20,000 boards within a minute. A server with a wiped disk or an old copy of its data must never
*found* (bootstrap) a board a second time.

**A board like any other.** The directory is an application in group 0, and at first every server mirrored it
with an ordinary watch. It got replication, resends and failover without code of its own. The mirror
was not kept on disk then: it started empty and only moved forward, so within one incarnation nothing old
could reappear. The price was that after a total restart with the seeds down, a server could find only
its own replicas, and only those that had applied an edit.

**"No such board" needs a barrier, not a read.** A linearizable read of the directory would return
all of it. `Request.Barrier` returns only the `seq`; the server waits for its mirror to reach that,
and one barrier serves all who asked before it left.

**Placement runs in the state machine.** If each server chose from its mirror, a burst of requests
would all see the same least loaded server. The asker contributes only whom it believes down. The
cost: placement is replicated behaviour, so changing it needs a new kind of edit. It also scanned the
servers for each replica, on every mirror, which suited dozens of servers and not 800.

**Giving up a founding takes evidence.** A short timeout would place boards afresh just when
servers are slow from making boards. A founding is given up once fewer than a majority of its
founders are both alive and in the incarnation named, and otherwise only after 10 s.

**Measured.** 9 server processes on one shared 32-core machine (load average about 30; each JVM with
1 GiB of heap and told of 2 cores), 64 HTTP connections, replicas 3, 5, 7 and 9 as 50:35:10:5, from
cold, one run: 20,000 boards in **15.8 s**, every answer 201, and no founding given up on the two
servers whose counters we read. Each server led 2,222 or 2,223 boards. Idle afterwards, a server took
1.4 to 2.2% of a core; the two had 138 and 153 MB live. A wiped server was ready again in 10.7 s.

Three more runs, with the machine starved (load average 80 to 90), took 32 to 35 s. In each, some
requests had to be sent again because the directory had stalled, and a few foundings were given up.
In two of the four wipes made then, the server was not ready after 40 s. In the one that we looked
into, the boards that we sampled were stalled on all their other members too, at views 19 and 20:
changing thousands of views at once can feed on itself when servers lack CPU. That was
taken up next, in [flush-storms.md](flush-storms.md).
