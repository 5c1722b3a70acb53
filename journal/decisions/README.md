# Decisions

`journal/index` writes this list.

- [Why a pause near the limit collapsed the throughput](a-backlog-keeps-its-place.md)
- [A deletion ends one era](a-deletion-ends-one-era.md)
- [A move that a board denies is answered like an edit of that board](a-moves-real-reason.md)
- [A server behind a narrow link is bypassed](a-narrow-link.md)
- [A board that needs a late member waits for it, and does nothing else](a-needed-member-that-limps.md)
- [A recovered directory is a new cluster id](a-recovered-directory-is-a-new-cluster.md)
- [A returning server catches up as fast as its processor allows](a-server-returns.md)
- [The excess of a surge waits in the clients](a-surge-waits-in-the-clients.md)
- [One admission queue in the core](admission.md)
- [All-clears for kept copies](all-clears-for-kept-copies.md)
- [Answers that a board cannot know](answers-that-a-board-cannot-know.md)
- [Answers that no board can give](answers-that-no-board-can-give.md)
- [User applications that throw exceptions, and application versions](apps-that-throw.md)
- [Keeping history in an archive outside the log](archive.md)
- [Which known issues are assumptions, and why](assumptions.md)
- [Where the audit log is kept](audit-log.md)
- [Taking a consistent backup without pausing edits](backup.md)
- [Fuzzing the decoders, and bounding the memory that clients can use](bad-input.md)
- [Working behind proxies](behind-proxies.md)
- [The berth plan: validating an edit on a draft before applying it](berth-plan.md)
- [Why a deleted board's name is never reused](boards-made-again.md)
- [Checking an accepted loss that is real](checking-real-losses.md)
- [Checks that do not depend on chance](checks-without-chance.md)
- [An heir claims its proof](claiming-a-proof.md)
- [The Java client and the load generator](client-and-bench.md)
- [Starting a whole fleet at once](cold-start.md)
- [Connected majorities that still wait](connected-majorities-that-wait.md)
- [An image without a daemon](container-image.md)
- [Followers apply edits in batches, and the worker thread is gone](deferred-delivery.md)
- [When a backup may delete the file that it replaces](deleting-backups.md)
- [After a failure, boards with waiting clients change views first](demand.md)
- [The directory of boards, and creating a board exactly once](directory-and-founding.md)
- [The directory after it has lost edits](directory-eras.md)
- [Dividing the heap once](dividing-the-heap.md)
- [Dropping live upgrades from format 11](dropping-format-11.md)
- [The time of an edit](edit-times.md)
- [Who sends an edit that is in the browser's store](edits-in-shared-tabs.md)
- [No rank takes confirmed edits out of service](edits-on-both-sides.md)
- [The replay log of a user's app has every call](exact-replay.md)
- [Exactly once: when may a board forget an outcome?](exactly-once.md)
- [Only 64 servers keep the whole directory](excerpts.md)
- [A token expires by the later of two clocks](expiry-by-the-fleets-clock.md)
- [A failed read is not data](failed-reads.md)
- [How the benchmark injects faults and judges the results](faults-from-outside.md)
- [The feed's cursor lists every board, and one replica judges each place](feed-of-changes.md)
- [A read as of a time first moves the board's time past it](fencing-a-moment.md)
- [Cascading view changes when CPU is short](flush-storms.md)
- [What changed in each format](format-history.md)
- [Detecting changes to the wire and disk formats](format-versions.md)
- [Which `unknown` a minority may answer](former-rosters-in-a-minority.md)
- [One durable write for a whole server](front-log.md)
- [A write that is given up ends the era](given-up-writes.md)
- [Guarding the names that an edit uses](guarding-names.md)
- [Graceful shutdown on SIGTERM](handing-over.md)
- [History is taken back from kept copies](history-from-kept-copies.md)
- [The history in backups](history-in-backups.md)
- [History is copied in compressed pages, several at a time](history-in-parcels.md)
- [The archive keeps every edit, and holds back when it cannot](history-is-never-dropped.md)
- [Storing edit history as an index into the log](history.md)
- [One host for a server's lanes](host-and-lanes.md)
- [Placing replicas on lanes](hosts-and-lanes.md)
- [The directory issues each era, and no server chooses a side](issued-eras.md)
- [The JSON application: an incremental hash, and locks on paths](json-app.md)
- [Kept copies](kept-copies.md)
- [Running several lanes in one process](lanes-in-one-process.md)
- [A late server is not dead, and a zone returns gently](late-is-not-dead.md)
- [An idle log that stayed one segment over its budget](late-spare-segment.md)
- [The launcher: builds named by a hash of their sources](launcher.md)
- [Servers that lose part of their time](limping-servers.md)
- [Link sessions: telling a restarted server from its earlier process](link-sessions.md)
- [Ten thousand ordered streams on one link, with no state for idle ones](link-streams.md)
- [A failure detector that reacts within 400 ms and tolerates packet loss](liveness.md)
- [When a restarted server may accept a local watch](local-watches.md)
- [The log keeps an image of what it could not read](log-images.md)
- [One log for all groups: torn writes, corruption and reclaiming space](log.md)
- [Long pauses: an edit without `at` that waited in a server](long-pauses.md)
- [Recovering the mirror from the server's own replica](mirror-from-own-replica.md)
- [Moves across a loss: votes are bound to eras, and halves are listed](moves-across-a-loss.md)
- [Moving and deleting boards, and distributing the directory](moving-boards.md)
- [A full disk moves only the frames of its oldest segment](moving-single-frames.md)
- [Model checking multi-board edits with Spin](multi-board-model.md)
- [Multi-board edits: one decider compared with Skeen's algorithm and pairwise ordering](multi-board-rivals.md)
- [Multi-board edits: who drives the protocol, and who recovers it](multi-board.md)
- [What was renamed after 7e778559, and why `ServerId` was not](names-after-a-release.md)
- [Showing people's names in place of an identity provider's subjects](names.md)
- [Using the nearest member](nearest-member.md)
- [Why a saturated fleet collapsed after a pause](no-collapse.md)
- [No `seq` of a board means two edits](no-seq-means-two-edits.md)
- [Nothing is redone after a loss](nothing-is-redone.md)
- [One command has the directory issue the eras](one-command-issues-the-eras.md)
- [Retries happen at one level](one-level-of-retries.md)
- [One path for all of a client's requests](one-path-for-all-requests.md)
- [Showing several lanes as one server](one-server-of-many-lanes.md)
- [Optimistic edits in the browser client](optimistic-rebase.md)
- [Ordering messages: multicast, forwarding to the sequencer, or a rotating token](ordering.md)
- [Rejections that an accepted loss takes](outcomes-that-a-loss-takes.md)
- [A former member keeps its history until the board has it](parked-histories.md)
- [A past state is a base on an edit, and a replay from there](past-states.md)
- [Pinning a server to its cluster](pinning-the-cluster.md)
- [Pipelined edits](pipelined-edits.md)
- [Placing boards in cells of up to 30 servers](placement.md)
- [Testing the simulator with planted bugs](planted-bugs.md)
- [The policy file](policy-file.md)
- [Presence: relaying cursors without ordering or storing them](presence.md)
- [Batching the acknowledgements of many groups in one message](progress-feeds.md)
- [Checking real servers from their clients' records](promise-checker.md)
- [Restarts that do not depend on the history](quick-restarts.md)
- [Random roster changes in the simulator](random-roster-changes.md)
- [A server that cannot read its datagrams asks for fewer](rations.md)
- [A sole survivor is rebuilt before its era](rebuilding-a-sole-survivor.md)
- [A command keeps its own record of a rescue](records-of-rescues.md)
- [The feed reads each cell through a relay](relays-for-the-feed.md)
- [A server remembers on disk which deleted groups it has erased](remembering-deletions.md)
- [Reorganising the code without changing its behaviour](reorganisation.md)
- [A replacement is final: no supplanted log completes a quorum](replacement-is-final.md)
- [Which cluster serves after a restore](replacing-a-cluster.md)
- [From the gateway to the board](request-path.md)
- [A restart beside a dead server](restart-beside-a-dead-server.md)
- [Two members restart together beside a dead third](restart-together.md)
- [Pausing between the syncs of a busy log](resting-log.md)
- [A budget for clients' retries](retry-budget.md)
- [Revisions guard the changes that are not edits](revisions.md)
- [A full disk stops edits, and cuts no history](room-for-history.md)
- [Changing which servers hold a board](roster-changes.md)
- [Model checking roster changes with Spin](roster-model.md)
- [Forwarding requests: when an edit is refused, and when its outcome is unknown](routing.md)
- [The running hash stays a checksum](running-hash-is-a-checksum.md)
- [Every scenario must hold on any seed](scenarios-on-any-seed.md)
- [Rotating the cluster secret without restarts, and other security findings](security.md)
- [A server's threads, and limits on what a client may cost](server-threads.md)
- [Serving the web page through server failures, and demo faults without root](serving-the-page.md)
- [Setting erased replicas aside](setting-aside.md)
- [A state is proven by a SHA-256 that is computed when asked](sha256-of-a-state.md)
- [Reclaiming memory from stalled groups](sick-groups.md)
- [SIGTERM in the random runs](sigterm-in-random-runs.md)
- [Simulating multi-board edits](simulating-moves.md)
- [Judging rival sides through the API](simulating-rival-sides.md)
- [The deterministic simulator](simulator.md)
- [Handling a server that is alive but slow](slow-servers.md)
- [A sole seed skips group numbers](sole-seed-skips-group-numbers.md)
- [A board without a spare member takes a stand-in at once](stand-ins.md)
- [Liveness bugs: boards that stalled under lasting faults](standstills.md)
- [A view change waits only for a quorum](stragglers.md)
- [Surveying every replica before a loss is accepted](surveying-before-a-loss.md)
- [A roster swaps a server in one change](swapping-a-member.md)
- [The fence: what happens when two directories meet](the-fence.md)
- [Undo and apply are three-way merges, prepared by a server](three-way-merges.md)
- [Sending at once only what someone is waiting for](thrifty-ordering.md)
- [The directory does not reserve its servers](tokens-after-creation.md)
- [Balancing sequencers by load, and skipping membership work for routine messages](tokens-and-steps.md)
- [Torn writes that destroy their sectors](torn-sectors.md)
- [Torture's experiments, and its exact time limits](torture-experiments.md)
- [Checking real servers while rosters change](torturing-rosters.md)
- [A compiler that is trained on failures](trained-compiler.md)
- [Apps that keep `seq` and do not say so](undeclared-versions.md)
- [A deletion is a mark in the board's own log](undoable-deletion.md)
- [A request with an unknown field is refused](unknown-fields.md)
- [Disk format 8 is no longer read](unreleased-formats.md)
- [Typing belongs to the page, and follows the board](unsaved-typing.md)
- [Two entries that a member waited for in vain](unsent-and-unreadable-entries.md)
- [A user's state checks itself, and what no check can see](users-states-check-themselves.md)
- [Upgrading without downtime, and going back](version-gate.md)
- [Testing the guards of the view change that no scenario missed](view-change-guards.md)
- [Model checking the view change with Spin](view-change-model.md)
- [The group layer's design: views are log entries, and one status message drives membership](views-in-the-order.md)
- [A view that could never be installed](views-that-never-install.md)
- [When a watcher is told of a stall](watch-status.md)
- [Recoveries and foundings that no server can tell apart](what-no-server-can-tell.md)
- [The replica that lacks old edits asks its peers](where-a-history-begins.md)
- [One function says who has a board's history, and a stand-in always copies](who-has-the-history.md)
- [Keeping a corrupted state from spreading to other replicas](witnesses.md)
- [Working around a sick server](work-around-a-sick-server.md)
- [Wrong clocks: what may a board make irreversible?](wrong-clocks.md)
- [Surviving a duplicate server name, or a data folder from another cluster](wrong-name-wrong-folder.md)
