# Journal

The journal has one entry for each key design decision. An entry begins with the decision, its commit and whether it
still holds. It then gives the problem, the options with their measurements, and what failed, including our wrong
guesses. Figures describe the code as it was when they were taken. [ARCHITECTURE.md](../ARCHITECTURE.md) describes the
system as it is now, and explains its terms.

## Ten entries to read first

1. [Model checking the view change with Spin](view-change-model.md). Spin found a four-step run in which a wiped disk
   forgets a promise and two views conflict, which shows why a coordinator must ask for every report a second time.
2. [Model checking roster changes with Spin](roster-model.md). "Bad disks are a minority" is not a strong enough
   assumption once membership can change: it must hold of former rosters too.
3. [Ordering messages: multicast, forwarding to the sequencer, or a rotating token](ordering.md). We built Isis's
   multicast, Totem's ring and three other schemes, and found that multicasting from the sender does not save the hop
   that we had assumed.
4. [Multi-board edits: one decider compared with Skeen's algorithm and pairwise ordering](multi-board-rivals.md). The
   fastest protocol without faults was by far the worst in a partition, where 88% of unrelated moves failed, against
   1.4% with one decider.
5. [Exactly once: when may a board forget an outcome?](exactly-once.md) Applying an edit exactly once is easy until the
   table of outcomes must shrink; several plausible rules for forgetting each applied an edit twice.
6. [Keeping a corrupted state from spreading to other replicas](witnesses.md). A vote on state hashes picks the
   corrupted copy if that copy could be given to another replica first, so voters must be independent.
7. [Testing the simulator with planted bugs](planted-bugs.md). A simulator proves little until it catches deliberate
   bugs, and ours missed several for thousands of seeds until we aimed faults or checkers at them.
8. [Cascading view changes when CPU is short](flush-storms.md). View changes can delay heartbeats and so cause more view
   changes, and a simulator in which computation takes no time cannot show it.
9. [Handling a server that is alive but slow](slow-servers.md). A server that is slow but still sends heartbeats can do
   more harm than a dead one, and needs its own detection.
10. [Pausing between the syncs of a busy log](resting-log.md). After three wrong guesses, the tail latency turned out to
    come from disk interrupts, and syncing less often cut the p99 from about 100 ms to 13.

## All entries

### Links and failure detection

- [Link sessions: telling a restarted server from its earlier process](link-sessions.md). A handshake that a dead
  process cannot replay, and what an idle session costs.
- [Ten thousand ordered streams on one link, with no state for idle ones](link-streams.md). Each frame points to the
  previous frame of its stream.
- [Reused buffers in the links and the log](reused-buffers.md). They removed a fifth of the garbage and little time,
  because the cost is per datagram.
- [Congestion control that tolerates light packet loss](link-loss.md). A minimum congestion window, and two wrong
  guesses about backing off.
- [A failure detector that reacts within 400 ms and tolerates packet loss](liveness.md). Echoed heartbeats, fast probes,
  and damping of servers that flap.
- [A late server is not dead, and a zone returns gently](late-is-not-dead.md). Any datagram counts as life, timeouts run only while
  a server listens, and idle groups get the time left over.
- [Limiting the datagram rate of a server with one core](datagram-budget.md). Fewer and fuller datagrams, at the price
  of up to 3 ms.

### Ordering and view changes

- [The group layer's design: views are log entries, and one status message drives membership](views-in-the-order.md).
  The main choices, and where the code departs from the starting design.
- [Ordering messages: multicast, forwarding to the sequencer, or a rotating token](ordering.md). Five schemes measured,
  and why the message's size decides.
- [Model checking the view change with Spin](view-change-model.md). How the model was made small enough, and what it
  showed.
- [A view change waits only for a quorum](stragglers.md). Why it is safe not to wait for slow members.
- [Liveness bugs: boards that stalled under lasting faults](standstills.md). Distant members, full disks and blocked
  reads.
- [A view that could never be installed](views-that-never-install.md). A deadlock with all replicas up, and two
  suspected ones.
- [Keeping a corrupted state from spreading to other replicas](witnesses.md). No state leaves a replica until a second
  member has confirmed its hash.
- [Balancing sequencers by load, and skipping membership work for routine messages](tokens-and-steps.md). How busy
  boards spread over servers.
- [Batching the acknowledgements of many groups in one message](progress-feeds.md). An optimisation that saved less than
  we hoped.
- [Sending at once only what someone is waiting for](thrifty-ordering.md). Lazy acks and notices, and a bare majority
  against all members, measured side by side.
- [Letting each message of a stable view visit only what it needs](fewer-visits.md). The ordering protocol's time fell from
  33 to a little over 20 µs an edit, without a second path.

### Roster changes

- [Changing which servers hold a board](roster-changes.md). One server at a time, and the traps on the way.
- [Model checking roster changes with Spin](roster-model.md). Two counterexamples to the first assumption about disks.
- [Random roster changes in the simulator](random-roster-changes.md). Six bugs, and a fix that Spin refuted.
- [Two entries that a member waited for in vain](unsent-and-unreadable-entries.md). One was never sent to a lazy follower, and
  the only copy of the other was damaged.
- [Three permanent stalls that random seeds found](three-permanent-stalls.md). A newcomer with a stalled disk, and two
  mirrors that could not find the directory.
- [Surveying every replica before a loss is accepted](surveying-before-a-loss.md). Seed 80823, and why `accept-loss`
  asks every server twice.
- [Setting erased replicas aside](setting-aside.md). A replica that may be the last copy is kept for a week.
- [Who has the whole history](who-has-the-history.md).

### Failures under load

- [The directory does not reserve its servers](tokens-after-creation.md). Why creating many boards made one machine slow, and why
  prefetching did not help.
- [Busy boards share out their clients, and reserve their servers](busy-boards.md). Hints, tokens and batches instead of
  moving replicas.
- [Placing busy boards by their load](placement-by-load.md). Heavy boards that share a server move apart, and slow members keep their share
  of a heavy board's clients.
- [Retries happen at one level](one-level-of-retries.md). What a forwarding server still retries, and deadlines on calls.
- [Cascading view changes when CPU is short](flush-storms.md). A cluster that never recovered from one wiped server.
- [After a failure, boards with waiting clients change views first](demand.md). Where the latency of a failover came
  from.
- [Reducing the network traffic of a failover](flush-bytes.md). Batched membership messages, and a target that is still
  missed.
- [Handling a server that is alive but slow](slow-servers.md). How such a server is detected and avoided, and four
  defences measured on and off.
- [Reclaiming memory from stalled groups](sick-groups.md). How one stalled board is kept from blocking the others.
- [One admission queue in the core](admission.md). One window and one test for overload, in place of six heuristics.
- [Batching by how busy the core is](batching.md). Why a full one-core machine never batched, and what does now.
- [Admission control under overload](overload.md). Where excess edits should wait, and when to refuse them.
- [Graceful shutdown on SIGTERM](handing-over.md). Rolling restarts without a failover.
- [Measuring each kind of fault on real processes under load](failures-of-scale.md). Plots of the latency through each
  fault.
- [A slow machine that rejoins late, and a deaf server](two-unexplained-waits.md).

### The log

- [One log for all groups: torn writes, corruption and reclaiming space](log.md). How recovery tells a crash from
  corruption.
- [Torn writes that destroy their sectors](torn-sectors.md). No write touches a sector that holds synced data, and what
  that costs.
- [An idle log that stayed one segment over its budget](late-spare-segment.md). A missing wake-up of the code that
  reclaims space.
- [Pausing between the syncs of a busy log](resting-log.md). Tail latency that came from disk interrupts.
- [A failed read is not data](failed-reads.md).
- [The log keeps an image of what it could not read](log-images.md).
- [A full disk moves only the frames of its oldest segment](moving-single-frames.md).

### Boards and applications

- [Exactly once: when may a board forget an outcome?](exactly-once.md) Four ways to apply an edit twice, and the rules
  that closed them.
- [Wrong clocks: what may a board make irreversible?](wrong-clocks.md) How a board works again after clocks that were
  far ahead are corrected.
- [Long pauses: an edit without `at` that waited in a server](long-pauses.md). How a paused server could apply an edit
  twice.
- [Storing edit history as an index into the log](history.md). How watchers resume from a sequence number.
- [Keeping history in an archive outside the log](archive.md). Packs against RocksDB, and what gets an edit under 100 bytes.
- [The time of an edit](edit-times.md). Whose clock counts.
- [The berth plan: validating an edit on a draft before applying it](berth-plan.md). The first version of the
  application that schedules ships.
- [A shorter path for a single edit](shorter-path.md). A fifth less garbage and 6% less CPU, and why the gateway and the rest stay as they are.
- [Overlapping the cache misses of several groups](overlapping-misses.md). Tight loops take a fifth off the group layer, where a general queue gained nothing.
- [Passing several datagrams through the kernel as one](datagram-trains.md). Why segmentation offload went out again, and why the cipher and the log's zeros stay.
- [A crowd of watchers shares one feed](crowds-of-watchers.md). Why answers no longer wait for 5,000 writes, and when a laggard gets a snapshot.
- [What the gateway costs an edit](gateway-path.md). The kernel's floor, what was trimmed above it, and why io_uring did not help.
- [Cheaper delivery](cheaper-delivery.md). A quarter less CPU above the group layer, clients that would have filled the heap, and what the compiler's trap limits cost.
- [Storing the berth plan in flat arrays](berth-plan-speed.md). Each optimisation measured, and a target that was
  missed.
- [Trimming what the berth plan and the gateway cost an edit](app-and-gateway-costs.md). A fast path among holds, less
  garbage, and why neither was rewritten.
- [The JSON application: an incremental hash, and locks on paths](json-app.md). A hash that a browser can recompute.
- [User applications that throw exceptions, and application versions](apps-that-throw.md). Undoing a half-made edit, and
  never mixing two versions of an application.
- [A state is proven by a SHA-256 that is computed when asked](sha256-of-a-state.md). What proves a state, when the running hash can be forged.
- [A user's state checks itself, and what no check can see](users-states-check-themselves.md). Finding a flipped bit in a large state.
- [The archive keeps every edit, and holds back when it cannot](history-is-never-dropped.md).

### Edits on several boards

- [Multi-board edits: who drives the protocol, and who recovers it](multi-board.md). Who repeats what after a crash, and
  when each table may forget.
- [Model checking multi-board edits with Spin](multi-board-model.md). Three rules that the code must follow, and a model
  that at first tested too little.
- [Five bugs in multi-board edits that a code review found](multi-board-review.md). What the model and the random tests
  had missed.
- [Multi-board edits: one decider compared with Skeen's algorithm and pairwise ordering](multi-board-rivals.md). Latency
  without faults, and availability in a partition.
- [Moves when boards are late, or links are broken](late-boards.md). Timeouts that dropped answers sustained a collapse, and
  one coordinator could abort a move for ever.
- [Cheaper moves: four entries, three rounds, and a window of their own](cheaper-moves.md). What a loss halves, and why a surge of moves held up every board.

### The directory and the fleet

- [What the changes for the fleet bought on real machines](fleet-on-real-machines.md). Four runs on 99 one-core machines.
- [Recovering on one core](one-core-recovery.md). Limits that shrank under lateness held the backlog, and what 800 machines showed.
- [A saturated server keeps its goodput](goodput.md). Pings, batches that stopped growing, and watchers that gathered on one member.
- [Harborline on separate machines, a second time](full-size-again.md). Stolen processor time, replicas that moved in a surge, and a slow server that is swamped after a restart.
- [The directory of boards, and creating a board exactly once](directory-and-founding.md). How any server finds any
  board.
- [The directory after it has lost edits](directory-eras.md). Why no group number repeats, and how forgotten boards
  are adopted.
- [Recovering the mirror from the server's own replica](mirror-from-own-replica.md). Why the directory's last survivor
  needs no other keeper to take a command.
- [Bounding the directory's load](directory-load.md). Why 800 servers could neither join nor make boards, and what now
  limits each kind of request.
- [Starting a whole fleet at once](cold-start.md). Five ways in which starting servers swamped the seeds.
- [Only 64 servers keep the whole directory](excerpts.md). How the other servers manage with a part of it.
- [Placing replicas on lanes](hosts-and-lanes.md). One record for each host, no direct move between siblings, and why busy time moves no token.
- [Placing boards in cells of up to 30 servers](placement.md). How a server's peers stay bounded, and what growth costs.
- [Moving and deleting boards, and distributing the directory](moving-boards.md). Who chooses the moves, and who
  declares a server dead.
- [Why a deleted board's name is never reused](boards-made-again.md). Three schemes for reuse that failed.
- [A server remembers on disk which deleted groups it has erased](remembering-deletions.md). How a deleted board came back to life.
- [From the gateway to the board](request-path.md). One lookup for a local board, why a turn admits only 128 edits, and why the last two messages of a move do not wait for others.
- [Forwarding requests: when an edit is refused, and when its outcome is unknown](routing.md). What a server may tell a
  client during a partition.
- [When a restarted server may accept a local watch](local-watches.md). A server may have been replaced while it was
  down.
- [How a server's costs grow with the fleet, up to 3,200 servers](fleet-at-scale.md). 3,200 simulated servers and 60
  real ones.

### Recovery after a loss

- [The directory issues each era, and no server chooses a side](issued-eras.md). Why the contests between sides were deleted, and the designs that were refuted.
- [One command has the directory issue the eras](one-command-issues-the-eras.md). What `accept-loss` does, and what a repeat does.
- [A recovered directory is a new cluster id](a-recovered-directory-is-a-new-cluster.md). How servers take the new id without a restart.
- [The fence: what happens when two directories meet](the-fence.md). Why at most one side serves, and how servers of different ids talk.
- [Kept copies](kept-copies.md). How the edits of a superseded replica stay readable.
- [No `seq` of a board means two edits](no-seq-means-two-edits.md). Why a survivor's last edits get new numbers.
- [Moves across a loss: votes are bound to eras, and halves are listed](moves-across-a-loss.md). What no rule can prevent, and how it is reported.
- [A replacement is final: no supplanted log completes a quorum](replacement-is-final.md). A wait in place of a fork.
- [A restart beside a dead server](restart-beside-a-dead-server.md). A process inherits its proof, and rosters do not shrink.
- [An heir claims its proof](claiming-a-proof.md).
- [Connected majorities that still wait](connected-majorities-that-wait.md).
- [Using the nearest member](nearest-member.md). Clients measure distances, forwarders go by zones, and the token follows the editors.
- [Judging rival sides through the API](simulating-rival-sides.md). A random simulation with an operator who follows the guide.
- [Recovering the directory, checked on real servers](directory-recovery-on-real-servers.md). The stories that were run under load, and three bugs that they found.
- [A sole seed skips group numbers](sole-seed-skips-group-numbers.md). The boards of its old disk become orphans, and so kept copies.
- [Which known issues are assumptions, and why](assumptions.md). The argument for each, and two cases where it did not hold.
- [A deletion ends one era](a-deletion-ends-one-era.md).
- [Rejections that an accepted loss takes](outcomes-that-a-loss-takes.md).
- [Answers that no board can give](answers-that-no-board-can-give.md).
- [Answers that a board cannot know](answers-that-a-board-cannot-know.md).
- [Recoveries and foundings that no server can tell apart](what-no-server-can-tell.md).

### Operation and security

- [Taking a consistent backup without pausing edits](backup.md). One consistent cut of 20,000 boards.
- [The history in backups](history-in-backups.md).
- [Surviving a duplicate server name, or a data folder from another cluster](wrong-name-wrong-folder.md). Two operator
  mistakes that must do no harm.
- [Detecting changes to the wire and disk formats](format-versions.md). A test that fails when a format changes without
  a new version.
- [Rotating the cluster secret without restarts, and other security findings](security.md). What a forged datagram
  costs, and four bugs that writing the threat model found.
- [Where the audit log is kept](audit-log.md). Why it is in no group, and what it does not do.
- [Fuzzing the decoders, and bounding the memory that clients can use](bad-input.md). What fuzzing found, and how slow
  clients could exhaust a server.
- [The launcher: builds named by a hash of their sources](launcher.md). Why a rebuild cannot harm a running server.
- [Pinning a server to its cluster](pinning-the-cluster.md). What an empty disk cannot know.
- [Running several lanes in one process](lanes-in-one-process.md). Why gateway threads stayed, and why a lane on every core lost.
- [Dividing the heap once](dividing-the-heap.md). Pools for all lanes, and budgets for clients that shrink.
- [Showing several lanes as one server](one-server-of-many-lanes.md). Who answers for the whole, and why each lane keeps its own cluster id.
- [Lanes in an interrupted recovery](lanes-in-an-interrupted-recovery.md). A wiped server that fenced itself, and a directory that waited for a lane which only it could adopt.
- [Upgrading without downtime, and going back](version-gate.md). One active format, and why no board is told to adopt it.
- [What changed in each format](format-history.md). Disk formats 6 to 11.
- [Disk format 8 is no longer read](unreleased-formats.md). Only releases keep their replay rules.

### Server performance

- [A server's threads, and limits on what a client may cost](server-threads.md). The first design.
- [Pacing a busy server's threads to save wake-ups and system calls](beat.md). What wake-ups cost, and what polling
  costs instead.
- [Polling on a core of one's own](own-cores.md). Which waits a pinned server drops, and why its p99 still misses the target.
- [One protocol thread, plus a worker that applies edits](second-thread.md). The options for using more cores, and why
  prefetching gained nothing.
- [Followers apply edits in batches, and the worker thread is gone](deferred-delivery.md). Where the messages wait, and what
  the delay costs.
- [The cost of an edit on a board that is not in the CPU cache](cold-boards.md). Cache misses, the frequency of
  checkpoints, and the cost of a restart.
- [Choosing the garbage collector, the heap size and the JIT options](collector.md). From G1 to Shenandoah and back, and
  how the compiler slows a failover.
- [The JVM's options, the heap and the pacing of a default server](default-settings.md). Why default servers had become slower, why G1 stays, and
  why they get no huge pages.
- [Lanes, polling and the collector on a full machine](full-machine.md). Why a server on loopback has two lanes, when a pinned one stops polling, and what G1 did to the tail.
- [Nine servers, before and after one sync, lanes and the archive](nine-servers-measured-again.md). Latency fell, and capacity did not change.
- [Measurements of earlier versions](earlier-measurements.md). The baseline, the fleets, the failures of scale and the peers.
- [What disk format 11 and the new recovery cost in speed](cost-of-format-11.md). No clear change up to 50,000 edits a second, and probably
  a tenth less at saturation.
- [One sync for each batch](one-sync.md). The marks move into the segments, and a check of 1 µs turns out to cost a third wait for the disk.
- [Where the time of a failover goes](short-failovers.md). Closed ports, dozing boards, the clients' windows, and cold code.
- [Restarts that do not depend on the history](quick-restarts.md). The log's length, checkpoints by cost, the class archive, and rejoining many boards.

### Clients and the web page

- [The Java client and the load generator](client-and-bench.md). Keeping one user's edits in order, and offering the
  peak load.
- [Pipelined edits](pipelined-edits.md). Many ordered edits in flight, with no new replicated state.
- [A budget for clients' retries](retry-budget.md). Backoff, a window and a token bucket that do not slow a failover.
- [Optimistic edits in the browser client](optimistic-rebase.md). Showing an edit at once, in a copy that can still be
  verified.
- [When a watcher is told of a stall](watch-status.md). Why a page turned read-only again just after a partition had healed.
- [Presence: relaying cursors without ordering or storing them](presence.md). Four ways to relay cursors between
  servers.
- [Drawing 2,000 ship visits in the browser while 2,000 edits a second arrive](chart-rendering.md). Why SVG was enough.
- [Showing people's names in place of an identity provider's subjects](names.md). Why the name is part of a client's id, and how
  tabs share a refresh token.
- [Serving the web page through server failures, and demo faults without root](serving-the-page.md). Where the page may
  connect, and how it reloads.
- [Guarding the names that an edit uses](guarding-names.md). Why a renumbering no longer moves a ship.
- [Typing belongs to the page, and follows the board](unsaved-typing.md). How a form follows a colleague's changes.
- [Who sends an edit that is in the browser's store](edits-in-shared-tabs.md).
- [An edit of the TypeScript client has one stage](stages-of-an-edit.md).

### Testing and benchmarks

- [The deterministic simulator](simulator.md). Its design, and the bugs that it found first.
- [Every scenario must hold on any seed](scenarios-on-any-seed.md). What running them on 200 seeds found.
- [Reorganising the code without changing its behaviour](reorganisation.md). A compiler-based rename, proved by the digest of the simulator.
- [Simulating multi-board edits](simulating-moves.md). Its checkers, and what they found.
- [Testing the simulator with planted bugs](planted-bugs.md). How soon each bug is caught, and which were missed at
  first.
- [SIGTERM in the random runs](sigterm-in-random-runs.md). Graceful shutdowns among the other faults.
- [Which `unknown` a minority may answer](former-rosters-in-a-minority.md). Seed 97365, where the checker was wrong.
- [Checking an accepted loss that is real](checking-real-losses.md). What the checkers forgive after `accept-loss`, and
  what they do not.
- [A leftover restart revived a server that had to stay dead](leftover-restart.md). Why seed 3078447 found a dead server in the directory.
- [Two seeds that blamed the system wrongly](two-false-alarms.md). A second old disk, and an erasure that a crash
  interrupted.
- [Checking real servers from their clients' records](promise-checker.md). The design of `torture`, and the results of
  its runs.
- [Checking real servers while rosters change](torturing-rosters.md). How to judge a majority when no client sees the
  roster change.
- [Torture's experiments, and its exact time limits](torture-experiments.md). Faults that real processes had not met
  before, and exact time limits.
- [How the benchmark injects faults and judges the results](faults-from-outside.md). The tools for each fault, and two
  figures that would have misled.
- [A simulator in which work takes time](cost-model.md). The cost model, how close it comes to real machines, and the collapses that the
  build keeps.
- [A limit to measure against](limit-program.md). A program that does only the unavoidable work, the variants that lost, and what its figures do not mean.
- [Lean planners in the load generator](lean-planners.md). What bypassing the Java client saves, and what the kernel keeps.
- [Making the load generator cheaper](generator-speed.md). What an edit costs the generator, and why it ran late.
- [Measuring many phases of one run on a fleet](fleet-runs.md). Three distortions in the generator, and a log from which
  phases are cut afterwards.
- [Probes under packet loss](probes-under-loss.md). Why a busy neighbour was suspected at 5% loss, and why a link stalled at 30%.
- [Reads through members that reach only their sequencer](delegated-reads.md). Why such a member delegates its reads, and no longer refuses them.
- [A busy token that moved behind a slow link](distant-token-taker.md). Why the balancer skips a server with a long round trip.
- [Waiting for a spare segment](waiting-for-a-spare.md). Why a burst that outruns the log is not reported as a full disk.
- [Checkpoints of a large directory](large-checkpoints.md). Why views changed when the log first reached its budget, and why a mirror is written in pieces.
- [Accepted losses on real servers](losses-on-real-servers.md). The promises of recovery, checked from what clients saw under load.
- [Independent reviews of changed tests and protocols](independent-reviews.md). Their verdicts, and the six defects that they and two torture runs found.
- [The checks of the promises up to `b7cd8d86`](earlier-checks.md). The runs, and what each found.
- [Checks that do not depend on chance](checks-without-chance.md).
- [Independent tests of `4ee577bd` and its fixes](independent-tests-of-format-12.md).
- [What the fixes after `4ee577bd` cost](cost-of-format-12.md).
- [Independent tests of `8b800b59` and the fixes since](independent-tests-of-8b800b59.md).
- [Independent tests of `d3d4c27b` and the fixes since](independent-tests-of-d3d4c27b.md).

## Bugs

Reviews of `c04ea8f6`, `4ee577bd`, `8b800b59` and `d3d4c27b` reproduced most of the bugs below, and attempts to break their fixes found the others. Each entry says how the bug showed, what caused it, how it was fixed,
which test shows it, and what the fix cost.

### Not fixed

- [The dry run of an adoption can omit a kept copy](bug-adoption-omits-a-kept-copy.md)
- [History was missing after a whole unreadable file had recovered](bug-history-after-a-whole-bad-file.md)

### Fixed, except for a known issue

Each leaves a case that is among [the known issues](../docs/known-issues.md#known-issues).

- [A backup could miss a renamed kept copy, or save one that cannot be restored](bug-backup-mishandles-kept-copies.md)
- [A flood of some boards had its subject refused on all others](bug-flood-shuts-out-its-subjects-other-boards.md)
- [A server that was killed while its disk was full stayed full for good](bug-full-disk-spends-its-reserve.md)
- [Boards of a user's app that had filled the heap could neither shrink nor be restored](bug-grown-app-does-not-fit-its-restore.md)
- [A server whose keepers are out of reach waited 8 to 16 s](bug-keepers-out-of-reach.md)
- [A kept copy was on one disk, and no drain moved it](bug-kept-copy-on-one-disk.md)
- [After an upgrade, a very large board of a user's app ran its servers out of memory](bug-large-app-board-after-an-upgrade.md)
- [The reserve of a full disk was too small for the moves that it is for](bug-reserve-too-small-for-its-moves.md)
- [A backup, or an edit at the limit, ran the servers of a large board of a user's app out of memory](bug-second-state-outgrows-the-heap.md)
- [A kept copy that had just been listed was forgotten when its server died](bug-shown-copy-is-forgotten.md)
- [A server that was far behind refused boards that had their majority](bug-slow-server-refuses.md)
- [Spreading overfilled a new server with a small heap](bug-spreading-overfills-a-small-heap.md)

### Fixed in part

What each leaves is [a known issue or an assumption](../docs/known-issues.md), and that page names its present test.

- [The boards of a move chose different sides after a mistaken `accept-loss`](bug-boards-of-a-move-choose-different-sides.md)
- [After wrong clocks, a board called new edits `expired`](bug-expired-after-wrong-clocks.md)
- [A flipped bit in a large state or in an outcome was shown to clients](bug-flipped-bits-behind-the-hash.md)
- [Two different JSON arrays could be made to have one hash](bug-json-array-collisions.md)
- [Requests were answered up to half a second late during a surge](bug-late-answers-in-a-surge.md)
- [A server that was declared lost came back, and rolled the cluster back](bug-lost-server-rolls-the-cluster-back.md)
- [A namesake joined the wrong cluster through the groups that it was offered](bug-namesake-joins-through-its-groups.md)
- [One name meant two boards after a loss of the directory](bug-one-name-means-two-boards.md)
- [Two `accept-loss` commands that overlapped made two sides on a whole network](bug-overlapping-accept-loss.md)
- [The timeouts of pipelined HTTP requests added up](bug-pipelined-timeouts-add-up.md)
- [Reflected greetings kept a wiped server out, or let `init` found a second cluster](bug-reflected-greetings.md)
- [Two replaced servers and an old disk passed for the whole roster](bug-replaced-servers-and-an-old-disk.md)
- [After an accepted loss, a board gave the lost `seq`s to other edits](bug-seq-reused-after-a-loss.md)
- [A starved server refuses an edit with a very short timeout, also during a drain](bug-short-timeout-on-a-starved-server.md)
- [Servers of the old cluster went on confirming edits after a restore](bug-survivors-after-a-restore.md)
- [A side gave way while its vote was on the way, and the move was half applied](bug-vote-outlives-its-side.md)
- [A watch can start with a snapshot although history is whole](bug-watch-ahead-of-its-board.md)
- [Wiped seeds never rejoined, and `init` then founded a second cluster](bug-wiped-seeds.md)

### Fixed

Some of these leave a narrower case, which their entry and the known issues describe.

- [A board was 404 in the first moment of a restore](bug-404-as-a-restore-begins.md)
- [A backup saved two boards under one name](bug-a-backup-has-one-name-twice.md)
- [A copy gave up while the only holder rebooted](bug-a-copy-passes-over-a-silent-holder.md)
- [A dead member was never replaced once old history had gone](bug-a-copy-waits-for-expired-edits.md)
- [A damaged log freed sound history files](bug-a-damaged-log-frees-sound-history.md)
- [A kept copy without a name](bug-a-kept-copy-without-a-name.md)
- [A leaver erased its history before anybody had copied it](bug-a-leaver-goes-before-the-copy.md)
- [A new history file took the name of a missing one](bug-a-pack-takes-a-missing-name.md)
- [A replaced history entry showed again, and a failed sync cost a file's entries](bug-a-replaced-entry-shows-again.md)
- [A wiped member waited for a dead one to give history that had expired](bug-a-copy-waits-for-expired-history.md)
- [A history that had reached a quota showed as nearly empty](bug-a-quota-has-no-alert.md)
- [A redundant copy could become the last one](bug-a-redundant-copy-was-the-last.md)
- [A replaced history entry showed while its successor was unreadable](bug-a-replaced-entry-shows.md)
- [A server that returned empty after it was replaced was ready too early](bug-a-replaced-server-is-ready-early.md)
- [A restart renewed each subject's ration of audit records](bug-a-restart-renews-the-ration.md)
- [A backup destroyed the file that had the last copy](bug-backup-destroys-the-last-copy.md)
- [The duplicate of a kept copy made its receivers cut their own history](bug-duplicate-cuts-history.md)
- [Replaced backups piled up while the servers cut their history](bug-replaced-backups-pile-up.md)
- [One kept copy that was unreadable or deleted failed a whole backup](bug-kept-copy-fails-backups.md)
- [A backup called a history whole although the cluster had lost a part](bug-backup-hides-lost-history.md)
- [An abandoned upload of history was served under wrong seqs](bug-abandoned-upload-under-wrong-seqs.md)
- [Before finalizing, every deletion left kept copies](bug-deferred-seal-leaves-kept-copies.md)
- [`ok-to-stop` did not claim a process that had just started](bug-stop-claim-misses-a-new-process.md)
- [Two commands changed the numbers in users' JSON](bug-commands-round-numbers.md)
- [A restored cluster had no history](bug-a-restore-has-no-history.md)
- [A resumed watch got a snapshot although the history had its edits](bug-a-resumed-watch-skips-edits.md)
- [A peer's snapshot erased edits that no peer had](bug-a-snapshot-erases-history.md)
- [A survivor that needed a snapshot erased its history](bug-a-survivor-erases-its-history.md)
- [Abandoned requests ran a server out of memory](bug-abandoned-requests.md)
- [A mistaken `accept-loss` deleted a working board for good](bug-accept-loss-deletes-a-working-board.md)
- [An action took effect without an audit record](bug-action-without-audit-record.md)
- [An adopted edit passed an earlier one of the same tab](bug-adopted-edit-passes-a-loaded-one.md)
- [An adopted server refused a working board until it was restarted](bug-adopted-server-keeps-a-dead-roster.md)
- [Adopted servers deleted a working board](bug-adoption-deletes-a-working-board.md)
- [The dry run of an adoption did not announce a deletion](bug-adoption-deletes-unannounced.md)
- [An adoption hid a board that was being made at the cut](bug-adoption-hides-an-abandoned-founding.md)
- [A board's affinity forged rows in the list of boards](bug-affinity-forges-rows.md)
- [Replacing disks in turn erased most of a large audit log](bug-all-clears-ignore-the-audit-log.md)
- [An action started with its audit record on one disk](bug-an-audit-record-on-one-disk.md)
- [An import dropped the history that it had not yet imported](bug-an-import-gives-up-history.md)
- [An orphan dropped the history that it had not imported](bug-orphan-drops-its-import.md)
- [A server that a board had outgrown could not be drained](bug-an-outgrown-server-is-never-drained.md)
- [A history file with an unreadable index was never freed](bug-an-unreadable-pack-is-never-freed.md)
- [An app found no resources in its own jar](bug-app-finds-no-resources.md)
- [A user's app that kept the array it was given lost its board](bug-app-shares-its-arrays.md)
- [A confirmed multi-board edit was held again](bug-applied-move-held-again.md)
- [Clients retried an app's own reason `aborted`](bug-apps-reason-is-retried.md)
- [The audit log called a deletion that happened invalid](bug-audit-calls-deletion-invalid.md)
- [One bad bit spread to every copy of the audit log](bug-audit-damage-spreads.md)
- [A damaged audit line stopped all administration](bug-audit-damage-stops-administration.md)
- [Deleted audit files were not put back on a mounted volume](bug-audit-files-on-a-mounted-volume.md)
- [`tessera audit` hid damaged records, and failed on an unreadable file](bug-audit-gaps-are-silent.md)
- [A `--create` token filled three disks with audit records](bug-audit-records-fill-disks.md)
- [The backup before an upgrade could not roll it back](bug-backup-cannot-roll-back.md)
- [A backup during a restore held no boards](bug-backup-during-a-restore.md)
- [No backup could be made while a listed address refused the token](bug-backup-ends-at-a-stranger.md)
- [A backup left out the only copy of confirmed edits](bug-backup-leaves-out-kept-copies.md)
- [A backup replaced the link or the pipe that it was given](bug-backup-misses-its-destination.md)
- [A backup believed a server of another cluster, and saved no board](bug-backup-of-another-cluster.md)
- [Backups and restores used up the gateway's budget for good](bug-backup-requests-leak-the-gateways-budget.md)
- [A backup gave up before it had tried its `--url`](bug-backup-skips-its-url.md)
- [A backup that had succeeded could not be restored](bug-backup-too-large-to-restore.md)
- [A `--backup` token copied boards without an audit record](bug-backup-without-audit-record.md)
- [A board named `recovered-1.north` took no edits](bug-board-named-recovered.md)
- [Boards outgrew the heap, at once or at the next restart](bug-boards-outgrow-the-heap.md)
- [Requests were refused for a wait that they never had](bug-busy-socket-is-refused.md)
- [Copies of a ledger that was carried forward piled up](bug-carried-logs-pile-up.md)
- [A server that caught up on a small disk stayed full for good](bug-catching-up-fills-the-disk.md)
- [After slow syncs the log outgrew four times its boards](bug-checkpoint-falls-behind-its-pace.md)
- [A crash on full disks lost the newest history](bug-checkpoint-passes-unwritten-history.md)
- [Checkpoints under way held copies of their states without limit](bug-checkpoints-outside-the-budget.md)
- [Clients took the descriptors that the log needed](bug-clients-take-the-descriptors.md)
- [A copy on a cloned machine took a `vouch`](bug-clone-takes-a-vouch.md)
- [The page erased a colleague's fields](bug-colleagues-fields-erased.md)
- [Commands ignored `--token`, or printed it](bug-commands-mishandle-tokens.md)
- [A comment or quotes became part of a setting](bug-comment-becomes-part-of-a-setting.md)
- [A flood of connections took the descriptors that were kept for the log](bug-connections-take-descriptors.md)
- [A working side lost to unedited survivors if the board had had more than one accepted loss](bug-contest-after-several-losses.md)
- [Damage that a full disk had copied was not counted at a restart](bug-copied-damage-is-not-counted.md)
- [Copies that only just seemed to fit used up the reserve](bug-copies-overrun-the-reserve.md)
- [A checkpoint with a flipped bit was shown to readers after a restart](bug-corrupt-checkpoint-is-served.md)
- [A corrupt replica was never rebuilt while one member was down](bug-corrupt-replica-without-a-third.md)
- [Some corruption of a replica's memory was never noticed](bug-corruption-that-is-not-compared.md)
- [One user's costly edits held up other users' boards](bug-costly-edits-hold-up-a-lane.md)
- [Many new boards with costly first states held up the directory](bug-costly-inits-hold-up-a-lane.md)
- [A crash doubled a copy that was being set aside](bug-crash-doubles-a-set-aside-copy.md)
- [A token that may make boards changed an existing board's retention](bug-create-token-changes-retention.md)
- [A token for one name made any number of boards](bug-create-token-makes-recovered-boards.md)
- [A crowd on one board silenced the watches of other boards](bug-crowd-silences-other-watches.md)
- [A cut-off server took 1.5 s to refuse a board that it did not know](bug-cut-off-server-refuses-late.md)
- [One bad bit in a copy that was set aside kept the log from shrinking](bug-damaged-copy-pins-the-log.md)
- [A dash in a backup's name hid the report](bug-dash-in-a-backups-name.md)
- [Datagrams for machines that were off filled the socket, and live servers stopped hearing each other](bug-dead-machines-fill-the-socket.md)
- [A group took back a replaced process that had ended, and then waited for the operator](bug-dead-predecessor-is-taken-back.md)
- [Answers for a dead server kept their room for ever](bug-dead-reader-keeps-room.md)
- [Reads of several large boards were refused too soon, and for a false reason](bug-reads-of-several-boards-lack-room.md)
- [Placement ignored the sizes of heaps](bug-placement-ignores-heaps.md)
- [A board whose partner had lost edits could never be deleted](bug-decider-never-deleted.md)
- [A deleted decider took with it a decision that a voter lacked](bug-deleted-decider-takes-its-decision.md)
- [A deletion during a restore kept the restore from ever ending](bug-deletion-during-a-restore.md)
- [A deletion ended edits that nobody had seen](bug-deletion-ends-unseen-edits.md)
- [A closed dialog took the focus back, and browser tests failed by chance](bug-dialog-takes-the-focus-back.md)
- [A different edit under a used name was confirmed, and not applied](bug-different-edit-under-a-used-name.md)
- [A board that had lost its name was read with other rights](bug-displaced-board-is-read-with-other-rights.md)
- [A donor overdrew its budget by one response](bug-donor-overdraws-its-budget.md)
- [A returning or slow receiver filled its donors' memory](bug-donors-run-out-of-memory.md)
- [A drain aborted the moves that were under way](bug-drain-aborts-moves.md)
- [`drain` ended while a move had just made the server a member](bug-drain-ends-while-a-move-arrives.md)
- [A drain onto a server with the same heap never ended](bug-drain-onto-an-equal-heap.md)
- [A tab that adopted an edit twice sent nothing more](bug-edit-adopted-twice.md)
- [`editLatest` dropped an edit that a later one built on](bug-edit-latest-drops-a-needed-edit.md)
- [After `editLatest`, two edits led one pipeline](bug-edit-latest-lets-edits-overtake.md)
- [`editLatest` took an object for an array](bug-edit-latest-takes-an-object-for-an-array.md)
- [A new edit without `at` was called expired after a loss](bug-edit-without-a-time-expires.md)
- [Emptied files of the history and the audit log went unnoticed](bug-emptied-history-and-audit-files.md)
- [Servers confirmed edits into files that a clean-up job had emptied](bug-emptied-log-files.md)
- [`/readyz` was 200 on an empty server that had copied nothing](bug-empty-server-is-ready.md)
- [A restore that had ended came back with a survivor of the directory](bug-ended-restore-comes-back.md)
- [An erased replica's state stayed on the heap](bug-erased-replicas-stay-on-the-heap.md)
- [A directory that had lost every keeper could not be rescued](bug-every-keeper-lost.md)
- [A flood of small but expensive edits froze a board's servers](bug-expensive-edits-freeze-servers.md)
- [An expired multi-board edit was judged by its first board alone](bug-expired-edit-on-some-boards.md)
- [The TypeScript client's promises hung once a fixed token had expired](bug-expired-fixed-token.md)
- [A server that heard no other clock still called a new edit `expired`](bug-expired-without-other-clocks.md)
- [The watcher of a failed application was told `live`](bug-failed-app-told-live.md)
- [A server went on after a failed sync of its audit log](bug-failed-audit-sync-is-ignored.md)
- [A server stopped for a namesake that did not exist](bug-false-namesake-on-another-side.md)
- [A fenced side took over without a command](bug-fenced-side-takes-over.md)
- [A few wrong clocks outvoted the right ones](bug-few-clocks-misdate-edits.md)
- [A server whose link had flapped was kept out long afterwards](bug-flapping-server-kept-out.md)
- [A flipped bit in the cached JSON of a board was shown for as long as the board was idle](bug-flipped-bit-in-cached-json.md)
- [A board waited for ever for a flush that did not fit a member's disk](bug-flush-that-does-not-fit-the-disk.md)
- [The check of the data folder could stop a healthy server](bug-folder-check-stops-a-healthy-server.md)
- [A server went on confirming edits into a folder that had been replaced under it](bug-folder-replaced-under-a-server.md)
- [Foreign pages got past the origin check](bug-foreign-pages.md)
- [Foreign and freed segments joined the log at the next start](bug-foreign-segments-join-the-log.md)
- [Forgetting many clients froze every replica](bug-forgetting-many-clients.md)
- [The client said that a confirmed edit was not applied](bug-forgotten-version-taken-for-failed.md)
- [A side that was forced twice under disk format 9 concedes although it has an edit](bug-format-9-side-concedes-its-edits.md)
- [Founders that listed each other in different orders took half a minute to begin](bug-founders-in-another-order.md)
- [A server that restarted often expired no history](bug-frequent-restarts-stop-expiry.md)
- [A full copy-on-write disk stopped its server](bug-full-copy-on-write-disk.md)
- [A board with one full disk stalled although a majority could work](bug-full-disk-and-a-second-fault.md)
- [Repairs and new boards waited for ever on servers with full disks](bug-full-disks-are-chosen.md)
- [Drains and new boards waited for ever on a server with a full heap](bug-full-heaps-are-chosen.md)
- [A board was full of a ship that had moved away](bug-full-of-a-ship-that-has-left.md)
- [The gateway's other buffers](bug-gateway-buffers.md)
- [A library member that sent again what was given up stayed stuck long after a cut](bug-given-up-for-ever.md)
- [The side that was chosen last lost its edits to an old status](bug-grown-survivor-overruled.md)
- [The guide's upgrade did not work between builds with different formats](bug-guide-promises-a-rolling-upgrade.md)
- [A client that pipelined requests and then closed its half got no last answer](bug-half-closed-pipeline-loses-its-last-answer.md)
- [The resend of a half-applied move got 200](bug-half-move-gets-200.md)
- [A half-applied move was called `reused`](bug-half-move-is-called-reused.md)
- [A list of half moves was called complete when that could not be known](bug-half-move-list-called-complete.md)
- [A half-typed time overwrote a colleague's, unasked](bug-half-typed-time-overwrites.md)
- [An edit was `held` by a move that had been rejected](bug-held-by-a-rejected-move.md)
- [`held` did not outrank `exists`, `missing` or `changed`](bug-held-does-not-outrank.md)
- [After a loss, both clients applied a held edit twice](bug-held-edit-is-applied-twice.md)
- [Held `json` patches crashed servers at every restart](bug-held-json-patches.md)
- [A move that was held while its board was refilled never entered the history](bug-held-move-missing-from-history.md)
- [A server that changed its advertised address caused a storm of hellos](bug-hello-storm-at-a-former-address.md)
- [The history's alerts were silent on servers with several lanes](bug-history-alerts-silent-with-lanes.md)
- [A server that was cut off called history gone that its peers still kept](bug-history-called-gone-behind-a-partition.md)
- [A copy of history could chase a busy board for ever](bug-history-copy-chases-new-edits.md)
- [A copy of the history outran its disk](bug-history-copy-outruns-its-disk.md)
- [A copy of the history skipped the edits between two gaps](bug-history-copy-skips-edits-between-gaps.md)
- [A small lack of room erased most of a history](bug-history-cut-by-average-size.md)
- [A stall of the disks left confirmed edits out of every history](bug-history-dropped-under-load.md)
- [Servers that could write no history went on confirming edits](bug-history-dropped-while-unwritable.md)
- [A replica that was cut off said that the history had ended](bug-history-ends-early.md)
- [The history's and the audit log's files were guarded less than the log's](bug-history-files-not-put-back.md)
- [History files that were deleted while the log was being recovered were lost](bug-history-files-unguarded-during-recovery.md)
- [The history filled a disk that had other files, and edits were refused for good](bug-history-fills-a-shared-disk.md)
- [Replacing disks one at a time lost a board's history](bug-history-lost-with-disks.md)
- [Under a quota the history never gave way](bug-history-outgrows-a-quota.md)
- [The page's history left out edits](bug-history-panel-has-gaps.md)
- [One reader of history stopped other subjects' edits at its server](bug-history-readers-crowd-out-edits.md)
- [Readers of history ran a server out of memory](bug-history-readers-fill-the-heap.md)
- [The Java client gave an edit up although the history was kept](bug-history-search-times-out.md)
- [Nothing waited for history that had been put back](bug-history-that-is-put-back-is-not-awaited.md)
- [A survivor's hold for another move was taken for its share of a confirmed one](bug-hold-passes-for-a-share.md)
- [One edit beside a large hold froze a berth plan's servers](bug-holds-of-large-parts.md)
- [A new server that listed its seeds by host names could not join](bug-host-names-keep-a-server-out.md)
- [A backlog of refused requests held up a Java session](bug-http-backlog-holds-up-a-session.md)
- [An idle board could keep a full disk full for ever](bug-idle-board-pins-a-full-disk.md)
- [An upgrade with many boards on a nearly full disk refused edits for good](bug-import-of-many-boards-fills-the-disk.md)
- [An upgrade on a small disk erased old history](bug-import-on-a-small-disk-erases-history.md)
- [The index of an earlier release's log filled the heap](bug-index-of-an-old-log-fills-the-heap.md)
- [`init` founded a second cluster although a running one claimed its seeds](bug-init-passes-a-seeds-objection.md)
- [`init` through a server with other seeds recorded a wrong roster for the directory](bug-init-records-a-wrong-directory.md)
- [The TypeScript client resent an invalid edit for ever](bug-invalid-edit-resent.md)
- [The Java client took another user's edit for its own](bug-java-another-users-edit.md)
- [In the Java client an edit from a callback overtook earlier ones](bug-java-callback-overtakes.md)
- [One server's wrong clock failed a Java session's reads and moves](bug-java-client-believes-one-refusal-of-a-token.md)
- [The Java client changed two unusual JSON values](bug-java-client-changes-unusual-values.md)
- [The Java client hung if servers advertised names with an underscore](bug-java-client-hangs-on-underscores.md)
- [The Java client logged a token that ended in a newline](bug-java-client-logs-a-token.md)
- [The Java client never loaded a large board on a slow link](bug-java-client-on-a-slow-link.md)
- [A Java session opened thousands of connections](bug-java-client-opens-a-connection-for-each-request.md)
- [A resumed watch set the Java client's clock back](bug-java-client-takes-an-edits-time-for-the-clock.md)
- [The Java client kept to a board's former roster](bug-java-former-roster.md)
- [One exception from the supplier of tokens killed a Java session](bug-java-token-supplier-throws.md)
- [The oracle of a JSON Patch test threw on a lawful move](bug-json-patch-oracle.md)
- [A large `json` undo was sent without its guards](bug-json-undo-drops-its-guards.md)
- [A `json` undo erased a colleague's edit](bug-json-undo-hits-another-element.md)
- [The list of kept copies was wrong while their server was down](bug-kept-copies-are-listed-wrongly.md)
- [A board of a user's app that got only multi-board edits could stay refused](bug-kept-edits-refuse-moves-for-good.md)
- [The history of a kept copy gave way to other boards](bug-kept-history-gives-way.md)
- [A watcher that lagged a little was charged for all that it had read](bug-lagging-watcher-charge.md)
- [Readers of several large boards ran a server with several lanes out of memory](bug-lanes-each-take-the-whole-heap.md)
- [A large bad area kept the log from shrinking](bug-large-bad-area-stops-the-log.md)
- [A path that dropped only large datagrams hung a healthy member's edits](bug-large-datagrams-are-dropped.md)
- [A large edit on a slow uplink never ended](bug-large-edit-on-a-slow-uplink.md)
- [Large moves stayed on the heap, and ended servers](bug-large-moves-stay-on-the-heap.md)
- [A write tore its synced neighbours](bug-large-write-units-tear-synced-data.md)
- [A storage that refused all writes for minutes erased most of the history](bug-lasting-refusals-erase-history.md)
- [An edit on a minority side was `unknown` and not `refused`, just over 2 s after the cut](bug-late-refusal-after-a-cut.md)
- [An earlier `server remove` outranked a later `accept-loss`](bug-late-removal-outranks-a-loss.md)
- [`status` called a working board stalled](bug-late-survey-stalls-a-board.md)
- [A move waited for ever for room that its own learner had taken](bug-learner-takes-its-own-room.md)
- [The library accepted a roster that it could not count](bug-library-accepts-a-huge-roster.md)
- [A wiped member of a library's group believed the roster that `createGroup` named](bug-library-believes-a-wrong-roster.md)
- [The library founded a group again after its first servers had lost their disks](bug-library-founds-a-grown-group-again.md)
- [The library's recipe for changing a roster killed members, and three smaller faults](bug-library-recipe-and-calls.md)
- [The group library kept using arrays that its application could change](bug-library-shares-its-arrays.md)
- [A program on the group library never left format 11](bug-library-stays-in-the-oldest-format.md)
- [After a reload, a board was still briefly live without the planner's edits](bug-live-too-early-after-a-reload.md)
- [The index of the log outgrew the heap](bug-log-index-outgrows-the-heap.md)
- [Behind large idle boards the log grew to several times its documented size](bug-log-outgrows-its-budget.md)
- [Replicas could have different logical clocks after an upgrade from disk format 6](bug-logical-clocks-differ-after-format-6.md)
- [A server warned on a machine with only a loopback interface](bug-loopback-only-warning.md)
- [A move that was planned for the losing side took a member off the winner](bug-losers-target-removes-a-member.md)
- [`accept-loss` misjudged the server that a board was moving to](bug-loss-during-a-move.md)
- [A loss of the directory undid drains and removals](bug-loss-of-the-directory-undoes-drains.md)
- [A decider that had lost its decision rejected a move that a voter had applied](bug-lost-decision-answered-rejected.md)
- [A lost directory stranded boards that had lost nothing](bug-lost-directory-strands-boards.md)
- [A segment could lose its last writes unseen](bug-lost-end-of-a-segment-unseen.md)
- [A lost link to the storage counted as bad sectors](bug-lost-link-counts-as-bad-sectors.md)
- [A server whose copy had been declared lost was ready while the survivor had the only one](bug-lost-server-is-ready-too-soon.md)
- [A malformed edit in doubt held up later edits for 30 s](bug-malformed-edit-in-doubt.md)
- [A member of a working side gave way because it heard the survivor before its own peers](bug-member-yields-before-it-hears-its-peers.md)
- [Edits through several members at once outgrew the heap](bug-members-spend-the-same-room.md)
- [A batch of membership messages could be too large for a link](bug-membership-batch-outgrows-a-link.md)
- [A mirror stayed with a source that would never feed it](bug-mirror-keeps-a-dead-source.md)
- [A board waited for a lane that no longer existed](bug-missing-lane-never-reports.md)
- [A move to a deleted board was aborted for ever](bug-move-to-a-deleted-board.md)
- [A move that was under way at the cut was half applied when the sides met](bug-move-under-way-at-a-mistaken-loss.md)
- [A move that was under way at a mistaken `accept-loss` cost the working side](bug-move-under-way-counts-as-an-edit.md)
- [The heap that a refusal named could be too small](bug-named-heap-too-small.md)
- [A restart lost the servers that `accept-loss` was told to wait for](bug-named-servers-are-forgotten.md)
- [A roomy server could fill another member's heap with tombstones](bug-names-fill-a-smaller-heap.md)
- [After a restore, a name that the backup lacked could mean a second board](bug-names-that-a-backup-lacks.md)
- [Two processes of one name took a peer's session from each other for ever](bug-namesakes-flap.md)
- [A member that the majority needed fetched for ever](bug-needed-member-fetches-for-ever.md)
- [A Java session never returned to its load balancer](bug-never-back-to-the-load-balancer.md)
- [A genuine token with a new key got 401](bug-new-key-gets-401.md)
- [One lost disk stalled a growing board whose newcomer had failed too](bug-newcomer-counts-as-a-lost-disk.md)
- [A flood of connections could take the descriptors that the log needs](bug-no-descriptor-for-the-log.md)
- [Under a faked clock, the log's first segment was never created](bug-no-segment-under-a-faked-clock.md)
- [Two callers of `ok-to-stop` were both told yes](bug-ok-to-stop-agrees-twice.md)
- [`ok-to-stop` counted on a server that was stopping](bug-ok-to-stop-counts-a-stopping-server.md)
- [An old backup command wrote a file that could not be restored](bug-old-backup-command-writes-a-bad-file.md)
- [The previous release could not restore its own command's backup](bug-old-command-saves-kept-copies.md)
- [at this entry leaves open is now [a stated assumption](assumptions.md). The boards that an old seed makes now become kept copies, except in [one case](assumptions.md#where-the-argument-did-not-hold), which has the only expected failure that is left.](bug-old-disk-of-a-sole-member.md)
- [An old disk of a sole survivor forked the board](bug-old-disk-of-a-sole-survivor.md)
- [A sole seed's old disk gave out group numbers again](bug-old-seed-gives-out-group-numbers-again.md)
- [One bad bit hid a whole copy that was set aside](bug-one-bad-bit-hides-a-copy.md)
- [One board that was down stopped a feed to a healthy one](bug-one-board-holds-back-settled.md)
- [One board of a user's app made a whole backup useless](bug-one-board-spoils-a-backup.md)
- [One stuck board stopped the backup of all others](bug-one-board-stops-every-backup.md)
- [One DNS lookup that hung delayed all others](bug-one-lookup-delays-all.md)
- [One name for all seeds founded several clusters](bug-one-name-for-all-seeds.md)
- [One lost sector hid a copy that was set aside](bug-one-sector-hides-a-copy.md)
- [One server that turned a token down ended a Java watch](bug-one-server-ends-a-watch.md)
- [`open` denied a board that had been made since](bug-open-denies-a-new-board.md)
- [An undo, or the quay's form, erased a colleague's order of cranes](bug-order-of-cranes-is-overwritten.md)
- [An applied ordered edit was called reused after a loss](bug-ordered-edit-is-reused-after-a-loss.md)
- [Other programs' files erased the history, once for each lane](bug-other-files-erase-history.md)
- [After an outage, one server that turned a token down still ended a Java watch](bug-outage-uses-up-a-second-opinion.md)
- [One writer's outcomes filled every replica's heap](bug-outcomes-fill-the-heap.md)
- [Another use of the former seeds' machines stopped a healthy fleet](bug-outdated-seeds-stop-a-healthy-fleet.md)
- [Commands exited with 0 although their output was not written](bug-output-not-written.md)
- [Members that had met a later choice refused clients for good, and `vouch` was refused](bug-outranked-members-wait-for-good.md)
- [A replica that was already outranked never gave way to a side of its own era](bug-outranked-replica-never-tells.md)
- [A replica that had overruled a survivor in vain stayed out for good](bug-overruling-in-vain.md)
- [The TypeScript client hid its own confirmed edit](bug-own-confirmed-edit-hidden.md)
- [Padded tokens ran a server out of memory](bug-padded-tokens.md)
- [A vessel that was found stayed out of sight, beside the wrong history](bug-page-found-vessel-out-of-sight.md)
- [After `accept-loss`, the page's history lacked the edits from before the loss](bug-page-history-ends-at-a-jump.md)
- [The page's history left out parts of an edit](bug-page-history-left-out-changes.md)
- [An impossible date was saved as another date](bug-page-impossible-date.md)
- [Keys that were meant for a field acted on the chart](bug-page-keys-left-their-field.md)
- [A long name got the server's raw message, which stayed](bug-page-long-name-message.md)
- [The form of berths and cranes closed as if it had saved](bug-page-quay-form-sent-nothing.md)
- [A reload dropped edits under a green "Saved"](bug-page-reload-dropped-unstored-edits.md)
- [Text that was rejected after a reload was lost](bug-page-text-lost-after-reload.md)
- [Undo took back an earlier edit than the last](bug-page-undo-passed-over-steps.md)
- [Interrupted snapshots from many donors could fill the heap](bug-partial-snapshots-fill-the-heap.md)
- [A patch changed another element after the edit before it was rejected](bug-patch-builds-on-a-rejected-edit.md)
- [A reload showed a balancer's error instead of the kept page](bug-page-shows-a-balancers-error.md)
- [The page restored only the first rejected text of a call](bug-page-restores-one-rejected-text.md)
- [The Java client took a failed HTTP request for a sign of life](bug-java-client-hears-its-own-failure.md)
- [The Java client confirmed an edit under another number than its event had](bug-java-confirms-another-number.md)
- [A tab did not know that its edits were taken over](bug-tab-misses-a-takeover.md)
- [A stored move was given up during an outage](bug-stored-move-given-up-in-an-outage.md)
- [A busy tab passed a closed tab's edit](bug-busy-tab-passes-a-closed-tabs-edit.md)
- [A patch with `"from": null` made the client diverge](bug-patch-with-an-unused-from.md)
- [The page dropped pending edits that it said it kept](bug-pending-edits-dropped.md)
- [A pending move had a crowd of new watchers closed](bug-pending-move-closes-a-crowd.md)
- [A piped backup succeeded, and could not be restored](bug-piped-backup-has-other-output.md)
- [`GET /v1/placement` had no deadline](bug-placement-deadline.md)
- [A power loss during the founding of a library's group stopped it for good](bug-power-loss-during-a-founding.md)
- [A server at its limit of connections did not answer `/healthz`](bug-probe-at-the-limit-of-connections.md)
- [A cut or a crash during a restart lost the proof of the disk](bug-proof-lost-in-its-handover.md)
- [The watch of a quiet board ended at a proxy's idle timeout](bug-quiet-watch-ends-at-a-proxy.md)
- [Read errors ended servers whose logs were growing](bug-read-errors-end-busy-servers.md)
- [A passing read error erased the history, and a lasting one stopped it](bug-read-errors-erase-the-history.md)
- [Passing read errors made servers erase their sound logs](bug-read-errors-erase-the-log.md)
- [Reads of several large boards at once ran a server out of memory](bug-reads-of-large-boards.md)
- [A wiped server was ready before its own disk was](bug-ready-before-the-sync.md)
- [A server without its history files was ready at once](bug-ready-without-history-files.md)
- [A server was ready while it refused every user](bug-ready-without-the-providers-keys.md)
- [Sectors that recovered stayed lost](bug-recovered-sectors-stay-lost.md)
- [Three guards took an error or a stranger's file for an answer](bug-an-error-of-stat-stops-the-server.md)
- [A board stayed catching up after all its sectors had recovered](bug-board-waits-after-sectors-recover.md)
- [The page ignored a wish for less motion, and its accessibility test failed by chance](bug-reduced-motion-is-ignored.md)
- [A late copy of a rejected edit was applied after a loss](bug-rejected-edit-is-applied-after-a-loss.md)
- [A reload turned a confirmed edit into `unknown`](bug-reload-after-settled.md)
- [An edit was given up if its user was renamed before it was answered](bug-renamed-while-an-edit-is-unanswered.md)
- [`server remove` gave the all-clear for a server that never answered](bug-remove-clears-a-silent-server.md)
- [`init` through a renamed seed founded a second cluster beside a running one](bug-renamed-seed-founds-a-cluster.md)
- [Renumbering berths, or undoing that, put a colleague's ship on another berth](bug-renumbering-moves-a-ship.md)
- [A deletion that was repeated was reported as a failure](bug-repeated-deletion-fails.md)
- [A replaced edit was sent after a reload](bug-replaced-edit-is-sent-after-a-reload.md)
- [Two seeds that were replaced together waited for each other](bug-replaced-seeds-wait-for-each-other.md)
- [A replaced server that still ran forked its boards](bug-replaced-server-forks-the-board.md)
- [A replaced server was never told to stop](bug-replaced-server-is-never-told.md)
- [A replaced process made a majority of a later roster](bug-replaced-server-skips-rosters.md)
- [Replacing servers one at a time erased the history](bug-replacing-servers-erases-history.md)
- [An app that would not grant a hold again lost its board](bug-replay-asks-for-a-hold-too-late.md)
- [`vouch` and `accept-loss` could only go on from an overruled copy](bug-rescue-chose-the-overruled-copy.md)
- [A resend was confirmed for a move of which a board had lost its share](bug-resend-confirms-a-lost-share.md)
- [A resend without `follows` was called reused](bug-resend-without-follows.md)
- [The Java client resent into a server's backlog](bug-resends-into-a-backlog.md)
- [The resend of a confirmed move was invalid](bug-resent-move-is-invalid.md)
- [The resend of a confirmed move was 404 after its first board was deleted](bug-outcome-is-deleted-with-its-decider.md)
- [An edit that differed only in `ifVersion` took another's outcome](bug-other-version-takes-an-outcome.md)
- [Moves were `aborted` that no retry could help](bug-settled-move-is-aborted.md)
- [A held edit was applied twice if its client slept through a loss](bug-retry-after-a-long-sleep.md)
- [A lost edit's version matched in an app that is no `VersionedState`](bug-undeclared-versions-match-after-a-loss.md)
- [A survivor's fast clock misdated edits, and later expired new ones](bug-survivors-fast-clock.md)
- [A resize kept a dead replica, and erased live ones](bug-resize-keeps-a-dead-replica.md)
- [A respelled resend of an applied edit was `malformed` or `reused`](bug-respelled-resend-is-invalid.md)
- [A resend that spelled a version otherwise was called reused](bug-respelled-version-is-reused.md)
- [A restart during `accept-loss` needed a second command](bug-restart-during-accept-loss.md)
- [A restart during the import of an old log erased history](bug-restart-during-import-erases-history.md)
- [A server that was restarted with a much smaller heap ran out of memory](bug-restart-with-a-smaller-heap.md)
- [A server whose boards had outgrown its heap ran out of memory](bug-lanes-decode-checkpoints-in-the-same-room.md)
- [Servers whose boards had shrunk ran out of memory at each restart](bug-restart-with-shrunken-boards.md)
- [A restore forgot how long history is kept](bug-restore-forgets-retention.md)
- [A restore left a cluster whose boards were all deleted unable to make any](bug-restore-into-an-emptied-cluster.md)
- [A restore on a slow clock used numbers again](bug-restore-on-a-slow-clock.md)
- [A restore that did not fit killed the new servers](bug-restore-outgrows-the-heap.md)
- [A restore over a slow link never finished](bug-restore-over-a-slow-link.md)
- [`restore` told running clients that their boards did not exist](bug-restore-says-boards-are-gone.md)
- [A test of the restore failed on a starved machine](bug-restore-test-trusts-init.md)
- [A folder that was restored with its boot mark passed for current](bug-restored-boot-mark.md)
- [A restore reserved no room for the boards' recent clients](bug-restored-clients-are-not-reserved.md)
- [A folder that its own server had put back took no `vouch`](bug-restored-folder-takes-no-vouch.md)
- [Restores and waiting boards were outside the account of memory](bug-restores-and-foundings-outside-the-account.md)
- [A watch that resumed far back was closed as too slow](bug-resumed-watch-is-closed-as-too-slow.md)
- [A replaced process could begin its session again with the same keys](bug-retired-incarnations-forgotten.md)
- [A server with a full disk kept a retired secret valid](bug-retired-secret-on-a-full-disk.md)
- [A retired secret worked through a removed server](bug-retired-secret-through-a-removed-server.md)
- [A server that had lost its keepers refused again every ten seconds](bug-retried-keepers-interrupt-lookups.md)
- [A server that came back to a roster did not discount its first process](bug-returning-learner-is-not-admitted.md)
- [Returning servers erased the only copies of a history](bug-returning-servers-erase-a-history.md)
- [Two sides of a cluster went on for good on a whole network](bug-rival-sides-never-meet.md)
- [A roster of three shrank to two](bug-roster-shrinks-to-a-short-target.md)
- [Commands printed and took the wrong characters without a UTF-8 locale](bug-salvage-locale.md)
- [Pinned servers restored another cluster's salvaged board](bug-salvage-names-no-cluster.md)
- [`salvage` printed an old state of a damaged copy, and exited 0](bug-salvage-of-a-damaged-copy.md)
- [An expired edit ended `unknown` on any board over a week old](bug-search-begins-in-expired-history.md)
- [A second server with the same name ended the first](bug-second-server-ends-the-first.md)
- [Repeating a rejected undo took back another edit](bug-second-undo-undoes-another-edit.md)
- [An empty seed followed a wrong seed into the cluster that was being founded there](bug-seed-follows-a-wrong-founding.md)
- [A server stopped for a namesake that was gone](bug-server-stops-for-a-namesake-that-is-gone.md)
- [A server that woke beside a fenced one served with its votes](bug-server-wakes-beside-a-fenced-one.md)
- [Setting replicas aside ran servers out of memory, or out of disk](bug-setting-aside-runs-out-of-memory.md)
- [A shared JSON parser made replicas of a user's app decide differently](bug-shared-parser.md)
- [A short cut gave a deletion a final 409](bug-short-cut-fails-a-deletion.md)
- [A board that had been far larger never moved to a server with room for it](bug-shrunken-board-never-moves.md)
- [An edited side that was forced on a restarted server loses to a later side that nobody edited](bug-side-forced-after-a-restart.md)
- [Two sides of a board both confirmed edits while the directory was down](bug-sides-wait-for-the-directory.md)
- [Two sides of a board did not meet while both of their directories were down](bug-sides-without-a-directory-never-meet.md)
- [SIGTERM aborted moves that the stopping server was working on](bug-sigterm-aborts-a-move.md)
- [Behind a load balancer, the clients stayed with a silent server](bug-silent-server-behind-a-balancer.md)
- [A watch heard nothing while the survivors of a loss could not meet](bug-silent-watch-before-the-first-view.md)
- [A watch behind a narrow link got neither its snapshot nor `stalled`](bug-silent-watch-behind-a-narrow-link.md)
- [A test relied on one call of `System.gc()`](bug-single-collection.md)
- [A member whose application was slow kept its whole backlog in memory](bug-slow-application-fills-the-heap.md)
- [One slow clock dated edits too early](bug-slow-clock-dates-edits.md)
- [The TypeScript client kept replacing a slow connection](bug-slow-link-is-dialled-again-and-again.md)
- [A seed that was slow during `init` lost the directory](bug-slow-seed-at-init.md)
- [Transfers that were only slow were begun again for ever](bug-slow-transfers-never-end.md)
- [Small edits of a user's app could fill the heap unseen](bug-small-edit-multiplies-a-users-state.md)
- [A server with a very small heap ran out of memory while it caught up](bug-small-heap-dies-while-it-catches-up.md)
- [Five ways in which the page saved what nobody meant, or kept a token](bug-small-surprises-of-the-page.md)
- [A snapshot hid pending edits of a live board](bug-snapshot-hides-pending-edits.md)
- [A member was sent one snapshot after another](bug-snapshots-for-ever.md)
- [A sole member trusted its disk after a reboot](bug-sole-member-trusts-its-disk.md)
- [`init` was refused on a sole seed that was listed as `localhost`](bug-sole-seed-cannot-found.md)
- [A sole seed took a `vouch` for a disk that it knew to be old](bug-sole-seed-takes-a-false-vouch.md)
- [An unedited survivor took confirmed edits off its board](bug-unedited-survivor-drops-confirmed-edits.md)
- [A redone move rejected itself, and the later edits stayed lost](bug-redone-move-rejects-itself.md)
- [A redone move overwrote a newer edit](bug-redone-move-overwrites.md)
- [Two changes to membership that were undone](bug-roster-swap-undone.md)
- [A half move was finished after an operator had undone it](bug-undone-half-move-is-finished.md)
- [A watch stayed stalled for ever after an adoption](bug-watch-stalls-after-an-adoption.md)
- [A sole survivor applied edits of any age](bug-sole-survivor-applies-old-edits.md)
- [After a reload, a board could be live without the planner's own edits](bug-stale-board-after-a-reload.md)
- [A board that had moved refused short timeouts for ever](bug-stale-location-and-short-timeouts.md)
- [A proposal from a stale member made a good log count as lost](bug-stale-proposal-discounts-a-log.md)
- [The Java client's `readAtLeast` could be older than history that it had read](bug-stale-read-behind-the-history.md)
- [A subject's stalled boards delayed its healthy ones](bug-stalled-boards-delay-their-subject.md)
- [A newcomer's stalled disk stopped a board that had one member down](bug-stalled-newcomer.md)
- [Both clients stayed stalled on a board that was in doubt](bug-stalled-on-a-board-in-doubt.md)
- [A start rewrote synced bytes in place](bug-start-rewrites-synced-bytes.md)
- [A repeated `accept-loss` gave up a keeper that nobody had named](bug-starter-taken-for-left-behind.md)
- [`status` did not report the lost copies of a removed server](bug-status-omits-removed-servers.md)
- [`status` showed no trouble while a board refused every edit](bug-status-silent-without-room.md)
- [A steady download was cut off as stalled](bug-steady-download-is-cut-off.md)
- [The systemd unit restarted survivors that had stopped for a restore](bug-stopped-survivors-are-restarted.md)
- [The client sent nothing once the browser had closed its database](bug-store-failure-taken-for-an-outcome.md)
- [The store was seconds behind a loop of edits](bug-store-lags-behind-a-loop.md)
- [A store that was used twice hung, or mixed two users' edits](bug-store-used-for-two-sign-ins.md)
- [A stored edit was overtaken after a change of seed](bug-stored-edit-overtaken-after-a-change-of-seed.md)
- [A stored edit was sent to another cluster](bug-stored-edit-sent-to-another-cluster.md)
- [Stored edits came back over newer ones](bug-stored-edits-come-after-newer-ones.md)
- [One stray server fenced a working fleet](bug-stray-fences-a-working-fleet.md)
- [A client behind a load balancer stayed with a server that was cut off](bug-stuck-behind-a-load-balancer.md)
- [A few subjects in turn left no room for anyone's outcomes](bug-subjects-in-turn-take-all-room.md)
- [The successor of a replaced server stayed without a link for good](bug-successor-shut-out-for-good.md)
- [`status` called live servers silent, and `accept-loss` believed it](bug-surveys-give-up-on-late-servers.md)
- [`accept-loss` and `ok-to-stop` ignored what the failure detectors knew](bug-surveys-ignore-the-detector.md)
- [A survivor applied its share of a move that the lost servers had aborted](bug-survivor-applies-an-aborted-move.md)
- [A survivor that had never received its board did not give way](bug-survivor-without-a-board-insists.md)
- [Survivors missed a restore although the network was whole](bug-survivors-miss-a-restore.md)
- [An edit at the end of a survivor's log named a lost version, and was applied](bug-survivors-tail-names-a-lost-version.md)
- [A full disk erased the history of quiet boards](bug-sweep-drops-wanted-history.md)
- [A React text field saved garbled text](bug-text-field-is-garbled.md)
- [A job for text logs and a crash destroyed the log](bug-text-log-jobs-destroy-the-log.md)
- [A large set of tied boards ran out of time, and split](bug-tied-boards-run-out-of-time.md)
- [One edit under wrong clocks misdated all later edits](bug-time-stays-ahead.md)
- [A request's timeout started only when the gateway read it](bug-timeout-starts-late.md)
- [A link with a token replaced the signed-in planner](bug-token-in-a-link.md)
- [A board stalled when its sequencer died just after it had changed the roster](bug-token-passed-in-an-unheard-view.md)
- [A genuine token with a certificate's thumbprint got 401](bug-token-with-a-thumbprint.md)
- [A transfer under way could spend the reserve of a full disk](bug-transfer-spends-the-reserve.md)
- [The trial of an edit could run a member with a smaller heap out of memory](bug-trial-overfills-a-smaller-member.md)
- [Two seeds failed through faults of their checks](bug-two-checks-at-fault.md)
- [Two members that differed stopped their board while the third was down](bug-two-members-that-differ.md)
- [Two recoveries of the directory got one cluster id](bug-two-recoveries-get-one-id.md)
- [The TypeScript copy and the server named different cranes](bug-two-removed-cranes.md)
- [Two sides of a library group shared an era](bug-two-sides-share-an-era.md)
- [Watches of large boards froze a server](bug-unbounded-work-for-watchers.md)
- [An undo put a ship on another berth after a renumbering in two saves](bug-undo-after-a-renumbering-in-two-saves.md)
- [An undo changed another ship, or another object, that had taken the same place](bug-undo-changes-a-successor.md)
- [The undo of a removal doubled an object that had come back and moved on](bug-undo-doubles-what-has-come-back.md)
- [An undo erased a colleague's edit that the watch had not yet brought](bug-undo-erases-a-colleagues-edit.md)
- [Undoing a pending edit put one ship on two boards](bug-undo-of-a-rejected-edit.md)
- [Unfinished TLS handshakes killed a server, without a token](bug-unfinished-tls-handshakes.md)
- [A board that was deleted during its founding left its name free](bug-unfounded-board-keeps-no-name.md)
- [An edit with an unknown relative version took another's outcome](bug-unknown-version-takes-an-outcome.md)
- [Unread downloads of the page hung the gateway, without a token](bug-unread-downloads.md)
- [Unread error answers killed a server, without a token](bug-unread-error-answers.md)
- [One unreadable journal of the audit log refused every later action](bug-unreadable-audit-journal.md)
- [An unreadable audit file kept new records on one disk](bug-unreadable-journal-stops-all-copies.md)
- [One unreadable sector kept a server from starting](bug-unreadable-sector.md)
- [The upgrade to disk format 9 erased the history of `json` boards with arrays](bug-upgrade-erases-history.md)
- [`useBoard` gave the former user's board](bug-use-board-gives-the-former-users-board.md)
- [`verify` and `audit` believed a server of another cluster](bug-verify-and-audit-believe-a-stranger.md)
- [`verify` took one member's answer for another's](bug-verify-believes-another-member.md)
- [`verify` through a cut-off server skipped boards](bug-verify-skips-boards.md)
- [After an accepted loss, a version from a lost edit matched an edit that the survivor had logged](bug-version-means-two-things.md)
- [Both clients dropped `view` events after a restore](bug-views-dropped-after-a-restore.md)
- [After an accepted loss, half of a new, rejected edit was applied](bug-vote-reused-after-a-loss.md)
- [A true `vouch` let a replaced server fork its board](bug-vouch-excuses-a-later-admission.md)
- [Without `/dev/shm`, a copy of a disk could be vouched for anywhere](bug-vouch-without-shared-memory.md)
- [A board whose majority waited for memory could not be deleted](bug-waiting-board-cannot-be-deleted.md)
- [A watch that was ahead of its board went on without a snapshot](bug-watch-forgets-that-it-was-ahead.md)
- [A Java watch went on past an event that its listener had failed on](bug-watch-outlives-its-listener.md)
- [A client that only watched learned no new servers](bug-watcher-learns-no-new-servers.md)
- [The TypeScript client never connected on a slow link, and the page stayed read-only after an outage](bug-web-client-on-a-slow-link.md)
- [An unedited side that has won a contest sets aside the only side that was edited](bug-winner-inherits-a-time-of-choice.md)
- [Tied boards gave up their working sides although nobody had edited a survivor](bug-working-side-given-up-on-a-guess.md)
- [Watchers were told that a written-off board had ended](bug-written-off-board-ends-its-watches.md)
- [A written-off board was 404 while it confirmed edits](bug-written-off-board-is-denied.md)
- [A written-off board stayed away although its server was back](bug-written-off-board-stays-away.md)
- [Presence said that the wrong client had left](bug-wrong-client-leaves.md)
- [One wrong clock let a rejected edit in after a loss](bug-wrong-clock-admits-a-late-copy.md)
- [Wrong clocks expired a history that was a minute old](bug-wrong-clocks-expire-history.md)
- [An empty server joined the wrong cluster, and stayed there](bug-wrong-cluster-joined.md)
- [The reclaiming of seeds stopped the wrong cluster](bug-wrong-cluster-reclaims-the-seeds.md)
- [The wrong side sometimes went on when the sides of a mistaken `accept-loss` met](bug-wrong-side-after-a-heal.md)
- [A wrong state was not compared while edits kept coming](bug-wrong-state-under-steady-load.md)
