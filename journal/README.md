# Journal

The journal has one entry for each key design decision. An entry begins with the decision, its commit and whether it
still holds. It then gives the problem, the options with their measurements, and what failed, including our wrong
guesses. Figures describe the code as it was when they were taken. [ARCHITECTURE.md](../ARCHITECTURE.md) describes the
system as it is now, and explains its terms.

| Folder | What it holds |
| --- | --- |
| [decisions](decisions/README.md) | Every design decision. The most important ones are listed below. |
| [experiments](experiments/README.md) | Trials of speed and tuning, whether they were kept or not. |
| [runs](runs/README.md) | Reports of large runs, reviews and independent tests. |
| [bugs](bugs/README.md) | How a bug showed, its cause, its fix and its test. |

`journal/index` writes each folder's index from the titles of its entries.

## Groups

- [The group layer's design: views are log entries, and one status message drives membership](decisions/views-in-the-order.md). The main choices, and where the code departs from the starting design.
- [Ordering messages: multicast, forwarding to the sequencer, or a rotating token](decisions/ordering.md). We built Isis's multicast, Totem's ring and three other schemes, and found that multicasting from the sender does not save the hop that we had assumed.
- [Sending at once only what someone is waiting for](decisions/thrifty-ordering.md). Lazy acks and notices, and a bare majority against all members, measured side by side.
- [Model checking the view change with Spin](decisions/view-change-model.md). Spin found a four-step run in which a wiped disk forgets a promise and two views conflict, which shows why a coordinator must ask for every report a second time.
- [A view change waits only for a quorum](decisions/stragglers.md). Why it is safe not to wait for slow members.
- [Changing which servers hold a board](decisions/roster-changes.md). One server at a time, and the traps on the way.
- [Model checking roster changes with Spin](decisions/roster-model.md). "Bad disks are a minority" is not a strong enough assumption once membership can change: it must hold of former rosters too.
- [Keeping a corrupted state from spreading to other replicas](decisions/witnesses.md). A vote on state hashes picks the corrupted copy if that copy could be given to another replica first, so voters must be independent.
- [An heir claims its proof](decisions/claiming-a-proof.md).
- [A replacement is final: no supplanted log completes a quorum](decisions/replacement-is-final.md). A wait in place of a fork.
- [A failure detector that reacts within 400 ms and tolerates packet loss](decisions/liveness.md). Echoed heartbeats, fast probes, and damping of servers that flap.
- [Cascading view changes when CPU is short](decisions/flush-storms.md). View changes can delay heartbeats and so cause more view changes, and a simulator in which computation takes no time cannot show it.
- [Handling a server that is alive but slow](decisions/slow-servers.md). A server that is slow but still sends heartbeats can do more harm than a dead one, and needs its own detection.

## Links and the log

- [Link sessions: telling a restarted server from its earlier process](decisions/link-sessions.md). A handshake that a dead process cannot replay, and what an idle session costs.
- [Ten thousand ordered streams on one link, with no state for idle ones](decisions/link-streams.md). Each frame points to the previous frame of its stream.
- [One log for all groups: torn writes, corruption and reclaiming space](decisions/log.md). How recovery tells a crash from corruption.
- [A failed read is not data](decisions/failed-reads.md).
- [Restarts that do not depend on the history](decisions/quick-restarts.md). The log's length, checkpoints by cost, the class archive, and rejoining many boards.

## Boards

- [Exactly once: when may a board forget an outcome?](decisions/exactly-once.md) Applying an edit exactly once is easy until the table of outcomes must shrink; several plausible rules for forgetting each applied an edit twice.
- [Wrong clocks: what may a board make irreversible?](decisions/wrong-clocks.md) How a board works again after clocks that were far ahead are corrected.
- [Multi-board edits: one decider compared with Skeen's algorithm and pairwise ordering](decisions/multi-board-rivals.md). The fastest protocol without faults was by far the worst in a partition, where 88% of unrelated moves failed, against 1.4% with one decider.
- [Keeping history in an archive outside the log](decisions/archive.md). Packs against RocksDB, and what gets an edit under 100 bytes.
- [User applications that throw exceptions, and application versions](decisions/apps-that-throw.md). Undoing a half-made edit, and never mixing two versions of an application.
- [Dividing the heap once](decisions/dividing-the-heap.md). Pools for all lanes, and budgets for clients that shrink.
- [Pipelined edits](decisions/pipelined-edits.md). Many ordered edits in flight, with no new replicated state.

## The fleet

- [The directory of boards, and creating a board exactly once](decisions/directory-and-founding.md). How any server finds any board.
- [Only 64 servers keep the whole directory](decisions/excerpts.md). How the other servers manage with a part of it.
- [Placing boards in cells of up to 30 servers](decisions/placement.md). How a server's peers stay bounded, and what growth costs.
- [The directory issues each era, and no server chooses a side](decisions/issued-eras.md). Why the contests between sides were deleted, and the designs that were refuted.
- [The fence: what happens when two directories meet](decisions/the-fence.md). Why at most one side serves, and how servers of different ids talk.
- [Taking a consistent backup without pausing edits](decisions/backup.md). One consistent cut of 20,000 boards.
- [Upgrading without downtime, and going back](decisions/version-gate.md). One active format, and why no board is told to adopt it.
- [Where the audit log is kept](decisions/audit-log.md). Why it is in no group, and what it does not do.

## Speed

- [Running several lanes in one process](decisions/lanes-in-one-process.md). Why gateway threads stayed, and why a lane on every core lost.
- [One admission queue in the core](decisions/admission.md). One window and one test for overload, in place of six heuristics.
- [Followers apply edits in batches, and the worker thread is gone](decisions/deferred-delivery.md). Where the messages wait, and what the delay costs.
- [Pausing between the syncs of a busy log](decisions/resting-log.md). After three wrong guesses, the tail latency turned out to come from disk interrupts, and syncing less often cut the p99 from about 100 ms to 13.

## Testing

- [The deterministic simulator](decisions/simulator.md). Its design, and the bugs that it found first.
- [Testing the simulator with planted bugs](decisions/planted-bugs.md). A simulator proves little until it catches deliberate bugs, and ours missed several for thousands of seeds until we aimed faults or checkers at them.
- [Checking real servers from their clients' records](decisions/promise-checker.md). The design of `torture`, and the results of its runs.
