# Journal

One entry for each key decision: the problem, the options with their numbers, and what failed.
Figures are of the code as it was when they were taken.

**Links and liveness**

- [link-sessions](link-sessions.md): telling a server's later incarnation from its earlier one.
- [link-streams](link-streams.md): ten thousand ordered streams with no table of streams.
- [link-loss](link-loss.md): a congestion window that tells light loss from heavy.
- [liveness](liveness.md): suspecting within 400 ms, and not because of loss.

**Groups and their log**

- [views-in-the-order](views-in-the-order.md): views as entries, and where the code left the first design.
- [ordering](ordering.md): multicast, forwarding or a rotating token, and why size decides.
- [view-change-model](view-change-model.md): what a search of the view change with Spin taught.
- [roster-model](roster-model.md): a minority of which roster, and other answers from Spin.
- [sick-groups](sick-groups.md): taking memory back from groups that deliver nothing.
- [standstills](standstills.md): ways to stop for good without breaking a promise, and those that are left.
- [views-that-never-install](views-that-never-install.md): a deadlock with all replicas up, and two suspected ones.
- [witnesses](witnesses.md): keeping a wrong state from getting a second vote.
- [flush-storms](flush-storms.md): view changes that fed on themselves when processors were short.
- [failures-of-scale](failures-of-scale.md): each fault on real processes at a third of the peak, in plots.
- [slow-servers](slow-servers.md): a server that answers its heartbeats and nothing else in time.
- [demand](demand.md): which boards go first after a failure, and where the long waits went.
- [flush-bytes](flush-bytes.md): what a failover sends for each board, and a target that is missed.
- [stragglers](stragglers.md): a view change waits for a quorum and nobody else.
- [tokens-and-steps](tokens-and-steps.md): tokens follow load, and most steps skip membership.
- [progress-feeds](progress-feeds.md): acknowledgements for many groups in one message.
- [roster-changes](roster-changes.md): one server at a time, and a newcomer that takes no orders.
- [surveying-before-a-loss](surveying-before-a-loss.md): seed 80823, and why `accept-loss` asks every server twice.
- [setting-aside](setting-aside.md): keeping an erased replica's log for a week.
- [checking-real-losses](checking-real-losses.md): what the checkers forgive after `accept-loss`, and what they do not.
- [random-roster-changes](random-roster-changes.md): an operator among the faults, six bugs, and a fix that Spin refuted.
- [log](log.md): torn tails, damage and reclaiming in one log for all groups.
- [late-spare-segment](late-spare-segment.md): why an idle log stayed one segment over its budget.
- [torn-sectors](torn-sectors.md): no write touches a sector that holds synced data, and what that costs.

**Boards**

- [exactly-once](exactly-once.md): when a board may forget an outcome.
- [long-pauses](long-pauses.md): an edit without `at` that waited in a paused server.
- [wrong-clocks](wrong-clocks.md): tombstones in the place of a floor that never fell, so that wrong clocks leave no harm behind.
- [history](history.md): a note per applied edit, for history and watches.
- [cold-boards](cold-boards.md): what a delivery touches, how often to checkpoint, and what a restart costs.
- [berth-plan](berth-plan.md): a draft laid over compact indexes.
- [berth-plan-speed](berth-plan-speed.md): flat arrays changed in place, and quick paths that never say no.
- [json-app](json-app.md): a hash that an edit can afford, and holds as locks on paths.
- [apps-that-throw](apps-that-throw.md): undoing a user's half-made edit, and never mixing two versions.
- [multi-board](multi-board.md): who drives an edit on several boards, and who remembers what.
- [multi-board-model](multi-board-model.md): three things that its model says the code must get right.
- [multi-board-review](multi-board-review.md): five faults that only reading the code found.
- [multi-board-rivals](multi-board-rivals.md): plain Skeen is faster, until a partition; what one order costs.

**The fleet and its servers**

- [directory-and-founding](directory-and-founding.md): finding any board, and founding it exactly once.
- [placement](placement.md): cells that split, and what growing costs.
- [moving-boards](moving-boards.md): who chooses, who is dead, deleting safely, and a tree of mirrors.
- [excerpts](excerpts.md): 64 servers keep the whole directory, and the others their own part.
- [datagram-budget](datagram-budget.md): keeping the busiest board's sequencer within what one core can send.
- [fleet-at-scale](fleet-at-scale.md): 3,200 simulated servers and 60 real ones, and what is not flat.
- [local-watches](local-watches.md): what a restarted server must know before it takes one.
- [boards-made-again](boards-made-again.md): why a deleted board's name is never used again.
- [backup](backup.md): one cut of 20,000 boards, for which no edit waits.
- [routing](routing.md): when a forwarded edit may be called refused.
- [wrong-name-wrong-folder](wrong-name-wrong-folder.md): two mistakes of operators that must do no harm.
- [security](security.md): rotating the secret under live sessions, and what writing the claims down found.
- [server-threads](server-threads.md): a server's threads, and what a client may cost.
- [overload](overload.md): where the excess should wait, and when to refuse it.
- [beat](beat.md): what wake-ups and system calls cost, and how a busy server avoids them.
- [second-thread](second-thread.md): one protocol thread or several, and why reading ahead bought nothing.
- [collector](collector.md): which collector, how large a heap, and what the compiler does to a failover.
- [resting-log](resting-log.md): the tail came from the disk's interrupts.
- [launcher](launcher.md): builds named by their content.
- [handing-over](handing-over.md): SIGTERM, by calling oneself slow.
- [sigterm-in-random-runs](sigterm-in-random-runs.md): orderly stops among the other faults.
- [format-versions](format-versions.md): noticing that a format has changed.
- [client-and-bench](client-and-bench.md): one user's edits in order, and offering the peak load.
- [generator-speed](generator-speed.md): what an edit costs the load generator, and why it was late.
- [faults-from-outside](faults-from-outside.md): how the failures of scale are made and judged.
- [optimistic-rebase](optimistic-rebase.md): showing an edit at once, in a copy that is still provably the servers'.
- [presence](presence.md): cursors across servers, with no agreement and no state.
- [chart-rendering](chart-rendering.md): 2,000 calls and 2,000 edits a second, in SVG.
- [serving-the-page](serving-the-page.md): a page that outlives its server, and faults without root.

**Testing**

- [simulator](simulator.md): whole servers, a witness, and faults that aim.
- [simulating-moves](simulating-moves.md): judging edits on several boards, and what that found.
- [planted-bugs](planted-bugs.md): the bugs that the simulator must catch, and how soon it does.
- [former-rosters-in-a-minority](former-rosters-in-a-minority.md): seed 97365, where the checker was wrong.
- [bad-input](bad-input.md): what fuzzing found, and what a client can make a server hold.
- [promise-checker](promise-checker.md): judging real processes by what their clients saw.
- [torture-experiments](torture-experiments.md): long pauses, clock jumps and accepted losses on real processes, and exact time limits.
- [torturing-rosters](torturing-rosters.md): judging from outside a roster that moves.
