# The Java client and the load generator

[Pipelined edits](pipelined-edits.md) have replaced the rule of one edit at a time.

**Decision:** A client session sends one edit at a time on each board, which keeps one user's edits in order through
failovers. The load generator uses this real client, so its figures include retries and failover. **Commit:** `d26457c`.
**Status:** partly superseded by [generator-speed](../experiments/generator-speed.md): the client no longer creates a Jackson parser
for each message, and an edit costs the generator less.

**One user's edits in order.** The contract lets edits in flight together be ordered either way.
Sending them in order down one connection is not enough: the first may be refused or `held` while
the second goes through, and after a failover a copy of the first may still be travelling through
the old server. Pipelining safely would need an edit that names its predecessor, which the API
lacks. So a session sends one edit at a time on each board, and never gives up one that may have
arrived. That caps a user at one edit per wait on a board. The busiest planners of the peak make 20
a second, so at a 3 ms wait about 6% of theirs queue behind another; the benchmark counts that time.
This was reasoned; we did not build the pipeline.

**The generator is the real client**, a session per planner, so that retries and failover are in
the figures. Threads share out whole ports and nothing else. Each therefore knows exactly what its
boards must hold, and picks edits that must apply in any order, which makes every rejection a wrong
answer. The price is a load with no contention for a ship.

**Can it offer the peak?** We ran it against a throwaway server that confirms at once and feeds
watchers: 20,000 boards, 6,000 connections, 2.5 events per edit. The 32-core machine was busy with
other work throughout, so take these as rough.

| step | result |
| --- | --- |
| First version, 6 threads | 2,400 edits/s. Board ids are JSON field names, and Jackson copied its table of names for nearly every message. |
| That table turned off | 48,000/s on a machine with no idle core. One thread alone carried 19,000 to 25,000/s, with 44% of its time in the kernel. |
| 12 threads | Collapse: 13,000/s. The server was slow, so every session failed over to server after server, until both sides ran out of file descriptors. |
| A session's connections bounded (two for a planner), the heap capped, the stand-in given more threads | 150,000/s on 9.3 cores. Lateness: median 0.17 ms, p99 29 ms, with 11% of the machine idle. |

The collapse was the client's fault, and an overloaded real cluster would have set it off too. A
full session now lets servers forward, and does not trade a silent connection for a new one.

**Lateness.** We put that 29 ms down to the crowded machine, but one thread at 12,500 edits/s had
36 ms with half the cores idle. An earlier run had shown 50,000 page faults a second, as the
collector spread over fresh memory. With the heap touched beforehand that thread's p99 was 0.9 ms
(1.6 ms with G1), so the launcher does that now.

**Not shown.** The whole peak with little lateness. With the touched heap it held 149,400/s on 8.3
cores, but its p99 lateness was 60 ms, with 16% of the machine idle. That needs a quiet machine to
settle. At about 55 µs an edit the generator was also dearer than we wanted. In the profile the
largest parts of its own code were parsing messages and checking outgoing JSON, both through a new
Jackson parser each time.
