# Bugs

`journal/index` writes this list.

- [A board was 404 in the first moment of a restore](404-as-a-restore-begins.md)
- [A backup saved two boards under one name](a-backup-has-one-name-twice.md)
- [One bad sector condemned much that could be read](a-bad-sector-condemns-its-neighbours.md)
- [A board that the lost side has made does not count as a change](a-board-made-on-the-lost-side.md)
- [A checkpoint that asked for no room could spend the reserve of a full disk](a-careless-checkpoint-spends-the-reserve.md)
- [A clean stop left confirmed edits only in the front log, and did not wait for its deposit](a-clean-stop-leaves-the-log-open.md)
- [A copy gave up while the only holder rebooted](a-copy-passes-over-a-silent-holder.md)
- [A dead member was never replaced once old history had gone](a-copy-waits-for-expired-edits.md)
- [A wiped member waited for a dead one to give history that had expired](a-copy-waits-for-expired-history.md)
- [Losing the last 200 ms of the log erased the whole history](a-damaged-log-erases-the-history.md)
- [A damaged log freed sound history files](a-damaged-log-frees-sound-history.md)
- [A step of a diff overwrote a member that a colleague had added](a-diff-overwrites-a-new-member.md)
- [A server was fenced again by rivals that it had found wiped](a-fence-rose-on-old-hearsay.md)
- [A member with a full history held up the drain of any other](a-full-member-holds-up-drains.md)
- [A network at its limit choked one server after another](a-full-network-chokes-server-after-server.md)
- [After `give-up-last-write`, a version with its era matched another edit](a-given-up-write-reuses-a-seq.md)
- [A kept copy does not give its last edit back to the history](a-kept-copy-withholds-its-last-edit.md)
- [A kept copy without a name](a-kept-copy-without-a-name.md)
- [A copy's label sent an apply to another board](a-label-steers-an-apply.md)
- [A leaver erased its history before anybody had copied it](a-leaver-goes-before-the-copy.md)
- [One mistyped time in a file killed each server that was asked](a-mistyped-offset-kills-the-server.md)
- [A board refused edits whenever the member that it needed was late](a-needed-member-is-suspected.md)
- [A new history file took the name of a missing one](a-pack-takes-a-missing-name.md)
- [A read of the past made a Java session's edits expire](a-past-state-set-the-clients-clock.md)
- [A history that had reached a quota showed as nearly empty](a-quota-has-no-alert.md)
- [One read of a restored cluster fenced the old one](a-read-counted-as-a-change-of-a-restored-cluster.md)
- [A redundant copy could become the last one](a-redundant-copy-was-the-last.md)
- [A renumbering as the manual described it was not recorded](a-renumbering-by-the-manual-is-not-recorded.md)
- [The remedy `restore --trial` worked, but failed after two minutes](a-repeated-trial-restore-fails.md)
- [A replaced history entry showed again, and a failed sync cost a file's entries](a-replaced-entry-shows-again.md)
- [A replaced history entry showed while its successor was unreadable](a-replaced-entry-shows.md)
- [A server that returned empty after it was replaced was ready too early](a-replaced-server-is-ready-early.md)
- [A replica said that it lacked an edit which had just arrived](a-replica-denies-an-edit-that-has-just-arrived.md)
- [A resize forgot an absentee that had the last history](a-resize-forgets-an-absentee.md)
- [A restart during a recovery of the directory lost a board's pins](a-restart-during-a-recovery-loses-pins.md)
- [A restart renewed each subject's ration of audit records](a-restart-renews-the-ration.md)
- [A quota missed a board whose last server had restarted](a-restarted-survivor-told-no-size.md)
- [A restored cluster had no history](a-restore-has-no-history.md)
- [A resumed watch got a snapshot although the history had its edits](a-resumed-watch-skips-edits.md)
- [A revert lacked the guards of an edit](a-revert-was-no-ordinary-edit.md)
- [A second apply repeated the first, and a second undo of a call was impossible](a-second-apply-repeats-the-first.md)
- [One small disk took the past states from all replicas](a-small-disk-takes-past-states.md)
- [A peer's snapshot erased edits that no peer had](a-snapshot-erases-history.md)
- [Opening and saving an export replaced calls and changed values](a-spreadsheet-rewrites-an-export.md)
- [A stand-in had no history, even when only one other copy was left](a-stand-in-has-no-history.md)
- [Putting the folder `front` back recovered nothing](a-start-without-the-front-log-is-final.md)
- [A starved survivor holds its boards while a zone is lost](a-starved-survivor-holds-its-boards.md)
- [A stray's old disk fenced the whole fleet](a-strays-old-disk-fences-the-fleet.md)
- [A survivor that needed a snapshot erased its history](a-survivor-erases-its-history.md)
- [A swap put two lanes of one host in a view](a-swap-puts-two-lanes-of-a-host-in-a-view.md)
- [A flipped bit in a last write lost a confirmed edit, although the write was known to be synced](a-synced-write-is-taken-for-a-torn-one.md)
- [A `put` doubled a ship after 8 MB of edits](a-trail-dropped-its-newest-edits.md)
- [Abandoned requests ran a server out of memory](abandoned-requests.md)
- [An abandoned upload of history was served under wrong seqs](abandoned-upload-under-wrong-seqs.md)
- [A mistaken `accept-loss` deleted a working board for good](accept-loss-deletes-a-working-board.md)
- [An action took effect without an audit record](action-without-audit-record.md)
- [An automatic purge and a given-up write left no audit record](actions-without-an-audit-record.md)
- [An adopted edit passed an earlier one of the same tab](adopted-edit-passes-a-loaded-one.md)
- [An adopted server refused a working board until it was restarted](adopted-server-keeps-a-dead-roster.md)
- [Adopted servers deleted a working board](adoption-deletes-a-working-board.md)
- [The dry run of an adoption did not announce a deletion](adoption-deletes-unannounced.md)
- [An adoption hid a board that was being made at the cut](adoption-hides-an-abandoned-founding.md)
- [The dry run of an adoption can omit a kept copy](adoption-omits-a-kept-copy.md)
- [A board's affinity forged rows in the list of boards](affinity-forges-rows.md)
- [Replacing disks in turn erased most of a large audit log](all-clears-ignore-the-audit-log.md)
- [An absentee that crashed as it returned disowned the last history](an-absentee-disowns-its-history.md)
- [An action started with its audit record on one disk](an-audit-record-on-one-disk.md)
- [A put or a revert reported success although the board had changed](an-empty-diff-ignores-its-seq.md)
- [Three guards took an error or a stranger's file for an answer](an-error-of-stat-stops-the-server.md)
- [An exported note ran as a formula](an-exported-note-runs-as-a-formula.md)
- [An import dropped rows, shifted cells and erased columns without a word](an-import-drops-rows-and-cells.md)
- [An import dropped the history that it had not yet imported](an-import-gives-up-history.md)
- [A random seed delivered a view where an edit had been](an-old-disk-beside-a-torn-batch.md)
- [A server that a board had outgrown could not be drained](an-outgrown-server-is-never-drained.md)
- [An undo in a document misjudged which object is which](an-undo-misjudged-which-object-is-which.md)
- [A history file with an unreadable index was never freed](an-unreadable-pack-is-never-freed.md)
- [A client's page of history waited behind the copy of that history](answer-waits-behind-a-copy.md)
- [A cached roster called history gone, and refused edits for good](answers-from-a-cached-roster.md)
- [An app found no resources in its own jar](app-finds-no-resources.md)
- [A user's app that kept the array it was given lost its board](app-shares-its-arrays.md)
- [A confirmed multi-board edit was held again](applied-move-held-again.md)
- [An apply in steps cancelled hundreds of calls for a conflict that was there before](apply-in-steps-fails-halfway.md)
- [An apply or an undo of a renumbering put a colleague's ship on another berth](apply-of-a-renumbering.md)
- [Clients retried an app's own reason `aborted`](apps-reason-is-retried.md)
- [The audit log called a deletion that happened invalid](audit-calls-deletion-invalid.md)
- [One bad bit spread to every copy of the audit log](audit-damage-spreads.md)
- [A damaged audit line stopped all administration](audit-damage-stops-administration.md)
- [Deleted audit files were not put back on a mounted volume](audit-files-on-a-mounted-volume.md)
- [`tessera audit` hid damaged records, and failed on an unreadable file](audit-gaps-are-silent.md)
- [The audit log misplaced a deletion, and showed a forbidden purge under another name](audit-misdates-and-misnames.md)
- [The audit log lacked a cut of the retention, and the end of a change of labels](audit-omits-retention-and-labels.md)
- [A `--create` token filled three disks with audit records](audit-records-fill-disks.md)
- [The backup before an upgrade could not roll it back](backup-cannot-roll-back.md)
- [A backup destroyed the file that had the last copy](backup-destroys-the-last-copy.md)
- [A backup during a restore held no boards](backup-during-a-restore.md)
- [No backup could be made while a listed address refused the token](backup-ends-at-a-stranger.md)
- [A backup held a board's deletion, but not the move that had emptied it](backup-has-a-deletion-without-its-move.md)
- [A backup called a history whole although the cluster had lost a part](backup-hides-lost-history.md)
- [A backup left out the only copy of confirmed edits](backup-leaves-out-kept-copies.md)
- [A backup could miss a renamed kept copy, or save one that cannot be restored](backup-mishandles-kept-copies.md)
- [A backup replaced the link or the pipe that it was given](backup-misses-its-destination.md)
- [A backup believed a server of another cluster, and saved no board](backup-of-another-cluster.md)
- [Backups and restores used up the gateway's budget for good](backup-requests-leak-the-gateways-budget.md)
- [A backup gave up before it had tried its `--url`](backup-skips-its-url.md)
- [A backup that had succeeded could not be restored](backup-too-large-to-restore.md)
- [A `--backup` token copied boards without an audit record](backup-without-audit-record.md)
- [A board named `recovered-1.north` took no edits](board-named-recovered.md)
- [A board stayed catching up after all its sectors had recovered](board-waits-after-sectors-recover.md)
- [The boards of a move chose different sides after a mistaken `accept-loss`](boards-of-a-move-choose-different-sides.md)
- [Boards outgrew the heap, at once or at the next restart](boards-outgrow-the-heap.md)
- [Requests were refused for a wait that they never had](busy-socket-is-refused.md)
- [A busy tab passed a closed tab's edit](busy-tab-passes-a-closed-tabs-edit.md)
- [Copies of a ledger that was carried forward piled up](carried-logs-pile-up.md)
- [A server that caught up on a small disk stayed full for good](catching-up-fills-the-disk.md)
- [The answer to a changed retention had one replica's `oldestSeq`](changed-retention-shows-one-replica.md)
- [`tessera changes` synced its cursor but not its rows](changes-synced-its-cursor-but-not-its-rows.md)
- [After slow syncs the log outgrew four times its boards](checkpoint-falls-behind-its-pace.md)
- [A crash on full disks lost the newest history](checkpoint-passes-unwritten-history.md)
- [Checkpoints under way held copies of their states without limit](checkpoints-outside-the-budget.md)
- [Clients left servers that were only busy, and spread one board's surge over the fleet](clients-leave-busy-servers.md)
- [Searches, and watches of a deleted board, stayed on the minority's side](clients-stayed-on-the-minority-side.md)
- [Clients took the descriptors that the log needed](clients-take-the-descriptors.md)
- [Both clients went back in time after an undeletion, and Java after a label](clients-went-back-after-changes-without-a-seq.md)
- [A copy on a cloned machine took a `vouch`](clone-takes-a-vouch.md)
- [A pause near the limit collapsed the throughput](collapse-after-a-pause.md)
- [The page erased a colleague's fields](colleagues-fields-erased.md)
- [Commands ignored `--token`, or printed it](commands-mishandle-tokens.md)
- [Two commands changed the numbers in users' JSON](commands-round-numbers.md)
- [A comment or quotes became part of a setting](comment-becomes-part-of-a-setting.md)
- [A flood of connections took the descriptors that were kept for the log](connections-take-descriptors.md)
- [Waiting consumers, large cursors and long lists of rights held up edits](consumers-hold-up-edits.md)
- [A working side lost to unedited survivors if the board had had more than one accepted loss](contest-after-several-losses.md)
- [Damage that a full disk had copied was not counted at a restart](copied-damage-is-not-counted.md)
- [Copies that only just seemed to fit used up the reserve](copies-overrun-the-reserve.md)
- [A checkpoint with a flipped bit was shown to readers after a restart](corrupt-checkpoint-is-served.md)
- [A corrupt replica was never rebuilt while one member was down](corrupt-replica-without-a-third.md)
- [Some corruption of a replica's memory was never noticed](corruption-that-is-not-compared.md)
- [One user's costly edits held up other users' boards](costly-edits-hold-up-a-lane.md)
- [Many new boards with costly first states held up the directory](costly-inits-hold-up-a-lane.md)
- [A crash doubled a copy that was being set aside](crash-doubles-a-set-aside-copy.md)
- [A token that may make boards changed an existing board's retention](create-token-changes-retention.md)
- [A token for one name made any number of boards](create-token-makes-recovered-boards.md)
- [A crowd on one board silenced the watches of other boards](crowd-silences-other-watches.md)
- [A cut-off server took 1.5 s to refuse a board that it did not know](cut-off-server-refuses-late.md)
- [One damaged audit line made new disks lose all later records](damaged-audit-line-strands-later-ones.md)
- [One bad bit in a copy that was set aside kept the log from shrinking](damaged-copy-pins-the-log.md)
- [A dash in a backup's name hid the report](dash-in-a-backups-name.md)
- [Datagrams for machines that were off filled the socket, and live servers stopped hearing each other](dead-machines-fill-the-socket.md)
- [](dead-predecessor-is-taken-back.md)
- [Answers for a dead server kept their room for ever](dead-reader-keeps-room.md)
- [A board whose partner had lost edits could never be deleted](decider-never-deleted.md)
- [Before finalizing, every deletion left kept copies](deferred-seal-leaves-kept-copies.md)
- [A deleted decider took with it a decision that a voter lacked](deleted-decider-takes-its-decision.md)
- [A deletion during a restore kept the restore from ever ending](deletion-during-a-restore.md)
- [A deletion ended edits that nobody had seen](deletion-ends-unseen-edits.md)
- [A closed dialog took the focus back, and browser tests failed by chance](dialog-takes-the-focus-back.md)
- [The page did something else than it said](dialogs-and-forms-that-misled.md)
- [A different edit under a used name was confirmed, and not applied](different-edit-under-a-used-name.md)
- [A loss of the directory halved the move of a purged decider](directory-loses-owed-commits.md)
- [A board that had lost its name had no history, and a deletion purged it](displaced-board-has-no-history.md)
- [A board that had lost its name was read with other rights](displaced-board-is-read-with-other-rights.md)
- [A donor overdrew its budget by one response](donor-overdraws-its-budget.md)
- [A returning or slow receiver filled its donors' memory](donors-run-out-of-memory.md)
- [The second half of a double click landed on a chart that had moved](double-click-on-the-chart.md)
- [A drain aborted the moves that were under way](drain-aborts-moves.md)
- [`drain` ended while a move had just made the server a member](drain-ends-while-a-move-arrives.md)
- [A drain onto a server with the same heap never ended](drain-onto-an-equal-heap.md)
- [The duplicate of a kept copy made its receivers cut their own history](duplicate-cuts-history.md)
- [A tab that adopted an edit twice sent nothing more](edit-adopted-twice.md)
- [`editLatest` dropped an edit that a later one built on](edit-latest-drops-a-needed-edit.md)
- [After `editLatest`, two edits led one pipeline](edit-latest-lets-edits-overtake.md)
- [`editLatest` took an object for an array](edit-latest-takes-an-object-for-an-array.md)
- [A new edit without `at` was called expired after a loss](edit-without-a-time-expires.md)
- [The history of an element lacked the edit that appended it](element-history-lacks-its-append.md)
- [The history of an element lacked the edits that shifted it](element-history-lacks-its-shifts.md)
- [Emptied files of the history and the audit log went unnoticed](emptied-history-and-audit-files.md)
- [Servers confirmed edits into files that a clean-up job had emptied](emptied-log-files.md)
- [`/readyz` was 200 on an empty server that had copied nothing](empty-server-is-ready.md)
- [A restore that had ended came back with a survivor of the directory](ended-restore-comes-back.md)
- [An erased replica's state stayed on the heap](erased-replicas-stay-on-the-heap.md)
- [A directory that had lost every keeper could not be rescued](every-keeper-lost.md)
- [A flood of small but expensive edits froze a board's servers](expensive-edits-freeze-servers.md)
- [](expired-after-wrong-clocks.md)
- [An expired edit of a deleted board was unknown although its history had it](expired-edit-of-a-deleted-board.md)
- [An expired multi-board edit was judged by its first board alone](expired-edit-on-some-boards.md)
- [After a long absence, expired edits were reported as lost](expired-edits-count-as-lost.md)
- [The TypeScript client's promises hung once a fixed token had expired](expired-fixed-token.md)
- [A server that heard no other clock still called a new edit `expired`](expired-without-other-clocks.md)
- [`backup export` denied a kept copy that the backup had](export-denies-a-kept-copy.md)
- [The watcher of a failed application was told `live`](failed-app-told-live.md)
- [A server went on after a failed sync of its audit log](failed-audit-sync-is-ignored.md)
- [A server stopped for a namesake that did not exist](false-namesake-on-another-side.md)
- [After a restore without history, the feed did not say `jump`](feed-hides-undone-edits.md)
- [The feed took a board that was made again for the old one](feed-takes-a-new-board-for-the-old.md)
- [A fenced side took over without a command](fenced-side-takes-over.md)
- [A few wrong clocks outvoted the right ones](few-clocks-misdate-edits.md)
- [The shipped files could revoke a token only by a restart](first-revocation-needs-a-restart.md)
- [A server whose link had flapped was kept out long afterwards](flapping-server-kept-out.md)
- [A flipped bit in the cached JSON of a board was shown for as long as the board was idle](flipped-bit-in-cached-json.md)
- [A flipped bit in a large state or in an outcome was shown to clients](flipped-bits-behind-the-hash.md)
- [A flood of some boards had its subject refused on all others](flood-shuts-out-its-subjects-other-boards.md)
- [A board waited for ever for a flush that did not fit a member's disk](flush-that-does-not-fit-the-disk.md)
- [The check of the data folder could stop a healthy server](folder-check-stops-a-healthy-server.md)
- [](folder-replaced-under-a-server.md)
- [Foreign pages got past the origin check](foreign-pages.md)
- [Foreign and freed segments joined the log at the next start](foreign-segments-join-the-log.md)
- [Forgetting many clients froze every replica](forgetting-many-clients.md)
- [The client said that a confirmed edit was not applied](forgotten-version-taken-for-failed.md)
- [A side that was forced twice under disk format 9 concedes although it has an edit](format-9-side-concedes-its-edits.md)
- [Founders that listed each other in different orders took half a minute to begin](founders-in-another-order.md)
- [A server that restarted often expired no history](frequent-restarts-stop-expiry.md)
- [A full copy-on-write disk stopped its server](full-copy-on-write-disk.md)
- [A board with one full disk stalled although a majority could work](full-disk-and-a-second-fault.md)
- [A server that was killed while its disk was full stayed full for good](full-disk-spends-its-reserve.md)
- [Repairs and new boards waited for ever on servers with full disks](full-disks-are-chosen.md)
- [Drains and new boards waited for ever on a server with a full heap](full-heaps-are-chosen.md)
- [A board was full of a ship that had moved away](full-of-a-ship-that-has-left.md)
- [The gateway's other buffers](gateway-buffers.md)
- [A library member that sent again what was given up stayed stuck long after a cut](given-up-for-ever.md)
- [Boards of a user's app that had filled the heap could neither shrink nor be restored](grown-app-does-not-fit-its-restore.md)
- [The side that was chosen last lost its edits to an old status](grown-survivor-overruled.md)
- [The guide's upgrade did not work between builds with different formats](guide-promises-a-rolling-upgrade.md)
- [An apply, an import or an undo made half a move without a word](half-a-move-without-a-word.md)
- [A client that pipelined requests and then closed its half got no last answer](half-closed-pipeline-loses-its-last-answer.md)
- [The resend of a half-applied move got 200](half-move-gets-200.md)
- [A half-applied move was called `reused`](half-move-is-called-reused.md)
- [A list of half moves was called complete when that could not be known](half-move-list-called-complete.md)
- [A half-typed time overwrote a colleague's, unasked](half-typed-time-overwrites.md)
- [An edit was `held` by a move that had been rejected](held-by-a-rejected-move.md)
- [`held` did not outrank `exists`, `missing` or `changed`](held-does-not-outrank.md)
- [After a loss, both clients applied a held edit twice](held-edit-is-applied-twice.md)
- [Held `json` patches crashed servers at every restart](held-json-patches.md)
- [A move that was held while its board was refilled never entered the history](held-move-missing-from-history.md)
- [A server that changed its advertised address caused a storm of hellos](hello-storm-at-a-former-address.md)
- [History was missing after bad sectors had recovered](history-after-a-whole-bad-file.md)
- [The history's alerts were silent on servers with several lanes](history-alerts-silent-with-lanes.md)
- [A server that was cut off called history gone that its peers still kept](history-called-gone-behind-a-partition.md)
- [A copy of history could chase a busy board for ever](history-copy-chases-new-edits.md)
- [A copy of the history outran its disk](history-copy-outruns-its-disk.md)
- [A copy of the history skipped the edits between two gaps](history-copy-skips-edits-between-gaps.md)
- [A small lack of room erased most of a history](history-cut-by-average-size.md)
- [A stall of the disks left confirmed edits out of every history](history-dropped-under-load.md)
- [Servers that could write no history went on confirming edits](history-dropped-while-unwritable.md)
- [A replica that was cut off said that the history had ended](history-ends-early.md)
- [The history's and the audit log's files were guarded less than the log's](history-files-not-put-back.md)
- [History files that were deleted while the log was being recovered were lost](history-files-unguarded-during-recovery.md)
- [The history filled a disk that had other files, and edits were refused for good](history-fills-a-shared-disk.md)
- [History was cut before its retention, by default and without a report](history-is-cut-unreported.md)
- [Replacing disks one at a time lost a board's history](history-lost-with-disks.md)
- [Under a quota the history never gave way](history-outgrows-a-quota.md)
- [The page's history left out edits](history-panel-has-gaps.md)
- [One reader of history stopped other subjects' edits at its server](history-readers-crowd-out-edits.md)
- [Readers of history ran a server out of memory](history-readers-fill-the-heap.md)
- [The Java client gave an edit up although the history was kept](history-search-times-out.md)
- [Nothing waited for history that had been put back](history-that-is-put-back-is-not-awaited.md)
- [A replica took a snapshot without a majority, and never copied its history](history-without-a-majority.md)
- [A survivor's hold for another move was taken for its share of a confirmed one](hold-passes-for-a-share.md)
- [One edit beside a large hold froze a berth plan's servers](holds-of-large-parts.md)
- [A new server that listed its seeds by host names could not join](host-names-keep-a-server-out.md)
- [A Java watch froze while its session got HTTP answers](http-answers-hid-a-silent-websocket.md)
- [A backlog of refused requests held up a Java session](http-backlog-holds-up-a-session.md)
- [Behind a TCP balancer, HTTP requests stayed with a server that was cut off](http-stayed-with-a-cut-off-server-behind-a-balancer.md)
- [An idle board could keep a full disk full for ever](idle-board-pins-a-full-disk.md)
- [For a minute after a zone's return, single edits waited 2.1 s](idle-connection-after-an-outage.md)
- [An upgrade with many boards on a nearly full disk refused edits for good](import-of-many-boards-fills-the-disk.md)
- [An upgrade on a small disk erased old history](import-on-a-small-disk-erases-history.md)
- [The index of an earlier release's log filled the heap](index-of-an-old-log-fills-the-heap.md)
- [`init` founded a second cluster on wiped seeds that had no pin](init-on-wiped-seeds-without-a-pin.md)
- [`init` founded a second cluster although a running one claimed its seeds](init-passes-a-seeds-objection.md)
- [`init` through a server with other seeds recorded a wrong roster for the directory](init-records-a-wrong-directory.md)
- [Repeating an installed change of roster cancelled the next one](intend-cancels-the-next-change.md)
- [The TypeScript client resent an invalid edit for ever](invalid-edit-resent.md)
- [The Java client took another user's edit for its own](java-another-users-edit.md)
- [In the Java client an edit from a callback overtook earlier ones](java-callback-overtakes.md)
- [Java calls with extreme arguments never ended](java-calls-that-never-ended.md)
- [One server's wrong clock failed a Java session's reads and moves](java-client-believes-one-refusal-of-a-token.md)
- [The Java client changed two unusual JSON values](java-client-changes-unusual-values.md)
- [The Java client hung if servers advertised names with an underscore](java-client-hangs-on-underscores.md)
- [The Java client took a failed HTTP request for a sign of life](java-client-hears-its-own-failure.md)
- [The Java client logged a token that ended in a newline](java-client-logs-a-token.md)
- [The Java client never loaded a large board on a slow link](java-client-on-a-slow-link.md)
- [A Java session opened thousands of connections](java-client-opens-a-connection-for-each-request.md)
- [A resumed watch set the Java client's clock back](java-client-takes-an-edits-time-for-the-clock.md)
- [The Java client confirmed an edit under another number than its event had](java-confirms-another-number.md)
- [The Java client kept to a board's former roster](java-former-roster.md)
- [One exception from the supplier of tokens killed a Java session](java-token-supplier-throws.md)
- [A Java watch began without the session's confirmed edits](java-watch-began-without-own-edits.md)
- [A Java watch said that a lasting hold had ended](java-watch-denies-a-hold.md)
- [A Java watch never loaded a board in doubt](java-watch-never-loads-a-board-in-doubt.md)
- [Over TLS on a slow link, a Java watch never got its snapshot](java-watch-over-tls-never-loaded.md)
- [Two different JSON arrays could be made to have one hash](json-array-collisions.md)
- [The oracle of a JSON Patch test threw on a lawful move](json-patch-oracle.md)
- [A large `json` undo was sent without its guards](json-undo-drops-its-guards.md)
- [A `json` undo erased a colleague's edit](json-undo-hits-another-element.md)
- [A server whose keepers are out of reach waited 8 to 16 s](keepers-out-of-reach.md)
- [The list of kept copies was wrong while their server was down](kept-copies-are-listed-wrongly.md)
- [One kept copy that was unreadable or deleted failed a whole backup](kept-copy-fails-backups.md)
- [A kept copy was on one disk, and no drain moved it](kept-copy-on-one-disk.md)
- [A board of a user's app that got only multi-board edits could stay refused](kept-edits-refuse-moves-for-good.md)
- [The history of a kept copy gave way to other boards](kept-history-gives-way.md)
- [A token that may write one board filled three disks with audit records](labels-fill-the-audit-log.md)
- [A watcher that lagged a little was charged for all that it had read](lagging-watcher-charge.md)
- [A server whose boards had outgrown its heap ran out of memory](lanes-decode-checkpoints-in-the-same-room.md)
- [Readers of several large boards ran a server with several lanes out of memory](lanes-each-take-the-whole-heap.md)
- [After an upgrade, a very large board of a user's app ran its servers out of memory](large-app-board-after-an-upgrade.md)
- [A large bad area kept the log from shrinking](large-bad-area-stops-the-log.md)
- [A path that dropped only large datagrams hung a healthy member's edits](large-datagrams-are-dropped.md)
- [A large edit on a slow uplink never ended](large-edit-on-a-slow-uplink.md)
- [Large moves stayed on the heap, and ended servers](large-moves-stay-on-the-heap.md)
- [A write tore its synced neighbours](large-write-units-tear-synced-data.md)
- [A storage that refused all writes for minutes erased most of the history](lasting-refusals-erase-history.md)
- [](late-answers-in-a-surge.md)
- [A late copy from the last five seconds before a restore was applied](late-copy-just-before-a-restore.md)
- [A late copy of a deletion, a label or an order undid a later change](late-copy-of-a-deletion.md)
- [An edit on a minority side was `unknown` and not `refused`, just over 2 s after the cut](late-refusal-after-a-cut.md)
- [](late-removal-outranks-a-loss.md)
- [`status` called a working board stalled](late-survey-stalls-a-board.md)
- [A move waited for ever for room that its own learner had taken](learner-takes-its-own-room.md)
- [The library accepted a roster that it could not count](library-accepts-a-huge-roster.md)
- [A wiped member of a library's group believed the roster that `createGroup` named](library-believes-a-wrong-roster.md)
- [The library founded a group again after its first servers had lost their disks](library-founds-a-grown-group-again.md)
- [The library's recipe for changing a roster killed members, and three smaller faults](library-recipe-and-calls.md)
- [The group library kept using arrays that its application could change](library-shares-its-arrays.md)
- [A program on the group library never left format 11](library-stays-in-the-oldest-format.md)
- [A listing was as old as a keeper's pause](listing-as-old-as-a-pause.md)
- [After a reload, a board was still briefly live without the planner's edits](live-too-early-after-a-reload.md)
- [The index of the log outgrew the heap](log-index-outgrows-the-heap.md)
- [Behind large idle boards the log grew to several times its documented size](log-outgrows-its-budget.md)
- [Replicas could have different logical clocks after an upgrade from disk format 6](logical-clocks-differ-after-format-6.md)
- [A server warned on a machine with only a loopback interface](loopback-only-warning.md)
- [A move that was planned for the losing side took a member off the winner](losers-target-removes-a-member.md)
- [`accept-loss` misjudged the server that a board was moving to](loss-during-a-move.md)
- [A loss of the directory undid drains and removals](loss-of-the-directory-undoes-drains.md)
- [A decider that had lost its decision rejected a move that a voter had applied](lost-decision-answered-rejected.md)
- [A lost directory stranded boards that had lost nothing](lost-directory-strands-boards.md)
- [A directory that was declared lost went on after ten seconds](lost-directory-trusts-itself.md)
- [A segment could lose its last writes unseen](lost-end-of-a-segment-unseen.md)
- [A lost link to the storage counted as bad sectors](lost-link-counts-as-bad-sectors.md)
- [A server whose copy had been declared lost was ready while the survivor had the only one](lost-server-is-ready-too-soon.md)
- [A server that was declared lost came back, and rolled the cluster back](lost-server-rolls-the-cluster-back.md)
- [What the lost servers had changed since an accepted loss did not always count](lost-servers-changes-go-uncounted.md)
- [A malformed edit in doubt held up later edits for 30 s](malformed-edit-in-doubt.md)
- [A member of a working side gave way because it heard the survivor before its own peers](member-yields-before-it-hears-its-peers.md)
- [Edits through several members at once outgrew the heap](members-spend-the-same-room.md)
- [A batch of membership messages could be too large for a link](membership-batch-outgrows-a-link.md)
- [The first merges took another ship, or another berth, for the one that was meant](merges-mistake-a-successor.md)
- [A mirror stayed with a source that would never feed it](mirror-keeps-a-dead-source.md)
- [A board waited for a lane that no longer existed](missing-lane-never-reports.md)
- [A move to a deleted board was aborted for ever](move-to-a-deleted-board.md)
- [A move that was under way at the cut was half applied when the sides met](move-under-way-at-a-mistaken-loss.md)
- [A move that was under way at a mistaken `accept-loss` cost the working side](move-under-way-counts-as-an-edit.md)
- [Moves were aborted by a quota, a deletion or a drain](moves-aborted-for-other-reasons.md)
- [The heap that a refusal named could be too small](named-heap-too-small.md)
- [A restart lost the servers that `accept-loss` was told to wait for](named-servers-are-forgotten.md)
- [A roomy server could fill another member's heap with tombstones](names-fill-a-smaller-heap.md)
- [](names-that-a-backup-lacks.md)
- [](namesake-joins-through-its-groups.md)
- [Two processes of one name took a peer's session from each other for ever](namesakes-flap.md)
- [A narrow link held a sequencer's boards for the whole fault](narrow-link-strands-tokens.md)
- [Bug: a member that the majority needs fetches for ever](needed-member-fetches-for-ever.md)
- [A Java session never returned to its load balancer](never-back-to-the-load-balancer.md)
- [A genuine token with a new key got 401](new-key-gets-401.md)
- [One lost disk stalled a growing board whose newcomer had failed too](newcomer-counts-as-a-lost-disk.md)
- [A board's ninth era broke the comparisons of eras](ninth-era.md)
- [A flood of connections could take the descriptors that the log needs](no-descriptor-for-the-log.md)
- [Under a faked clock, the log's first segment was never created](no-segment-under-a-faked-clock.md)
- [A board from a backup without bases had no state as of now](no-state-as-of-a-restore.md)
- [A version from before a restore matched a colleague's edit](numbers-without-their-era.md)
- [Two callers of `ok-to-stop` were both told yes](ok-to-stop-agrees-twice.md)
- [`ok-to-stop` counted on a server that was stopping](ok-to-stop-counts-a-stopping-server.md)
- [`ok-to-stop` agreed to the server with the last history](ok-to-stop-ignores-former-members.md)
- [An old backup command wrote a file that could not be restored](old-backup-command-writes-a-bad-file.md)
- [The previous release could not restore its own command's backup](old-command-saves-kept-copies.md)
- [An old backup job, or an old release's restore, dropped labels and deletions](old-commands-and-releases-drop-marks.md)
- [](old-disk-of-a-sole-member.md)
- [An old disk of a sole survivor forked the board](old-disk-of-a-sole-survivor.md)
- [A sole seed's old disk gave out group numbers again](old-seed-gives-out-group-numbers-again.md)
- [One bad bit hid a whole copy that was set aside](one-bad-bit-hides-a-copy.md)
- [One board that was down stopped a feed to a healthy one](one-board-holds-back-settled.md)
- [One board of a user's app made a whole backup useless](one-board-spoils-a-backup.md)
- [One stuck board stopped the backup of all others](one-board-stops-every-backup.md)
- [One diff of 410 KB killed a server](one-diff-fills-the-heap.md)
- [One new disk in a restored cluster lifted the old cluster's fence](one-disk-lifts-a-fence.md)
- [One document stopped `tessera changes` for good](one-document-stopped-the-changes-command.md)
- [One DNS lookup that hung delayed all others](one-lookup-delays-all.md)
- [One name for all seeds founded several clusters](one-name-for-all-seeds.md)
- [One name meant two boards after a loss of the directory](one-name-means-two-boards.md)
- [One replica's history passed for the board's](one-replicas-history-passes-for-the-boards.md)
- [One lost sector hid a copy that was set aside](one-sector-hides-a-copy.md)
- [One server that turned a token down ended a Java watch](one-server-ends-a-watch.md)
- [One subject could shut all others out of the feed](one-subject-takes-all-feeds.md)
- [`open` denied a board that had been made since](open-denies-a-new-board.md)
- [An undo, or the quay's form, erased a colleague's order of cranes](order-of-cranes-is-overwritten.md)
- [An applied ordered edit was called reused after a loss](ordered-edit-is-reused-after-a-loss.md)
- [An orphan dropped the history that it had not imported](orphan-drops-its-import.md)
- [Other programs' files erased the history, once for each lane](other-files-erase-history.md)
- [An edit that differed only in `ifVersion` took another's outcome](other-version-takes-an-outcome.md)
- [After an outage, one server that turned a token down still ended a Java watch](outage-uses-up-a-second-opinion.md)
- [The resend of a confirmed move was 404 after its first board was deleted](outcome-is-deleted-with-its-decider.md)
- [One writer's outcomes filled every replica's heap](outcomes-fill-the-heap.md)
- [Another use of the former seeds' machines stopped a healthy fleet](outdated-seeds-stop-a-healthy-fleet.md)
- [Commands exited with 0 although their output was not written](output-not-written.md)
- [Members that had met a later choice refused clients for good, and `vouch` was refused](outranked-members-wait-for-good.md)
- [A replica that was already outranked never gave way to a side of its own era](outranked-replica-never-tells.md)
- [](overlapping-accept-loss.md)
- [A replica that had overruled a survivor in vain stayed out for good](overruling-in-vain.md)
- [The TypeScript client hid its own confirmed edit](own-confirmed-edit-hidden.md)
- [Padded tokens ran a server out of memory](padded-tokens.md)
- [A vessel that was found stayed out of sight, beside the wrong history](page-found-vessel-out-of-sight.md)
- [After `accept-loss`, the page's history lacked the edits from before the loss](page-history-ends-at-a-jump.md)
- [The page's history left out parts of an edit](page-history-left-out-changes.md)
- [An impossible date was saved as another date](page-impossible-date.md)
- [Keys that were meant for a field acted on the chart](page-keys-left-their-field.md)
- [A long name got the server's raw message, which stayed](page-long-name-message.md)
- [The form of berths and cranes closed as if it had saved](page-quay-form-sent-nothing.md)
- [A reload dropped edits under a green "Saved"](page-reload-dropped-unstored-edits.md)
- [The page restored only the first rejected text of a call](page-restores-one-rejected-text.md)
- [A reload showed a balancer's error instead of the kept page](page-shows-a-balancers-error.md)
- [Text that was rejected after a reload was lost](page-text-lost-after-reload.md)
- [Undo took back an earlier edit than the last](page-undo-passed-over-steps.md)
- [Interrupted snapshots from many donors could fill the heap](partial-snapshots-fill-the-heap.md)
- [A user's app lost its past states at its first move](past-replays-a-move-as-an-edit.md)
- [Reading the past ran a user's app on a second thread](past-states-share-an-app.md)
- [A past state held up the edits of other boards](past-states-travel-with-edits.md)
- [A patch changed another element after the edit before it was rejected](patch-builds-on-a-rejected-edit.md)
- [A patch with `"from": null` made the client diverge](patch-with-an-unused-from.md)
- [Queued edits had no patience left in Java, and too much in TypeScript](patience-of-queued-edits.md)
- [The page dropped pending edits that it said it kept](pending-edits-dropped.md)
- [A pending move had a crowd of new watchers closed](pending-move-closes-a-crowd.md)
- [A piped backup succeeded, and could not be restored](piped-backup-has-other-output.md)
- [](pipelined-timeouts-add-up.md)
- [`GET /v1/placement` had no deadline](placement-deadline.md)
- [Placement ignored the sizes of heaps](placement-ignores-heaps.md)
- [`tessera policy` gave the all-clear while a revoked token worked](policy-all-clear-is-untrue.md)
- [A power loss during the founding of a library's group stopped it for good](power-loss-during-a-founding.md)
- [A server at its limit of connections did not answer `/healthz`](probe-at-the-limit-of-connections.md)
- [A cut or a crash during a restart lost the proof of the disk](proof-lost-in-its-handover.md)
- [Purged boards filled a small heap, and the server could not start again](purged-boards-fill-the-heap.md)
- [The watch of a quiet board ended at a proxy's idle timeout](quiet-watch-ends-at-a-proxy.md)
- [A quota of retention stopped a restore halfway](quota-stops-a-restore.md)
- [A quota counted remembered clients, and not its silent boards](quotas-count-wrongly.md)
- [Read errors ended servers whose logs were growing](read-errors-end-busy-servers.md)
- [A passing read error erased the history, and a lasting one stopped it](read-errors-erase-the-history.md)
- [Passing read errors made servers erase their sound logs](read-errors-erase-the-log.md)
- [Many readers of a large past state ended the server](readers-of-the-past-fill-the-heap.md)
- [Reads of several large boards at once ran a server out of memory](reads-of-large-boards.md)
- [Reads of several large boards were refused too soon, and for a false reason](reads-of-several-boards-lack-room.md)
- [A wiped server was ready before its own disk was](ready-before-the-sync.md)
- [A server without its history files was ready at once](ready-without-history-files.md)
- [A server was ready while it refused every user](ready-without-the-providers-keys.md)
- [Sectors that recovered stayed lost](recovered-sectors-stay-lost.md)
- [A recovery of the directory ended without the servers that it had to wait for](recovery-drops-its-strangers.md)
- [A redone move overwrote a newer edit](redone-move-overwrites.md)
- [A redone move rejected itself, and the later edits stayed lost](redone-move-rejects-itself.md)
- [The page ignored a wish for less motion, and its accessibility test failed by chance](reduced-motion-is-ignored.md)
- [](reflected-greetings.md)
- [A refused restore made a restored cluster stop calling the old one](refused-restore-ends-the-search.md)
- [A late copy of a rejected edit was applied after a loss](rejected-edit-is-applied-after-a-loss.md)
- [A reload turned a confirmed edit into `unknown`](reload-after-settled.md)
- [`server remove` gave the all-clear for a server that never answered](remove-clears-a-silent-server.md)
- [`init` through a renamed seed founded a second cluster beside a running one](renamed-seed-founds-a-cluster.md)
- [An edit was given up if its user was renamed before it was answered](renamed-while-an-edit-is-unanswered.md)
- [Renumbering berths, or undoing that, put a colleague's ship on another berth](renumbering-moves-a-ship.md)
- [A deletion that was repeated was reported as a failure](repeated-deletion-fails.md)
- [Repeating a finished restore failed after a purge](repeated-restore-meets-a-purge.md)
- [Replaced backups piled up while the servers cut their history](replaced-backups-pile-up.md)
- [A replaced edit was sent after a reload](replaced-edit-is-sent-after-a-reload.md)
- [Two seeds that were replaced together waited for each other](replaced-seeds-wait-for-each-other.md)
- [](replaced-server-forks-the-board.md)
- [A replaced server was never told to stop](replaced-server-is-never-told.md)
- [A replaced process made a majority of a later roster](replaced-server-skips-rosters.md)
- [Two replaced servers and an old disk passed for the whole roster](replaced-servers-and-an-old-disk.md)
- [Replacing servers one at a time erased the history](replacing-servers-erases-history.md)
- [An app that would not grant a hold again lost its board](replay-asks-for-a-hold-too-late.md)
- [A deletion erased the board during an upgrade](requests-that-an-old-server-misreads.md)
- [](rescue-chose-the-overruled-copy.md)
- [A resend was confirmed for a move of which a board had lost its share](resend-confirms-a-lost-share.md)
- [A resend without `follows` was called reused](resend-without-follows.md)
- [The Java client resent into a server's backlog](resends-into-a-backlog.md)
- [The resend of a confirmed move was invalid](resent-move-is-invalid.md)
- [The reserve of a full disk was too small for the moves that it is for](reserve-too-small-for-its-moves.md)
- [A resize kept a dead replica, and erased live ones](resize-keeps-a-dead-replica.md)
- [A respelled resend of an applied edit was `malformed` or `reused`](respelled-resend-is-invalid.md)
- [A resend that spelled a version otherwise was called reused](respelled-version-is-reused.md)
- [A restart during `accept-loss` needed a second command](restart-during-accept-loss.md)
- [A restart during the import of an old log erased history](restart-during-import-erases-history.md)
- [A server that was restarted with a much smaller heap ran out of memory](restart-with-a-smaller-heap.md)
- [Servers whose boards had shrunk ran out of memory at each restart](restart-with-shrunken-boards.md)
- [After a restore, the request that had made a board was a conflict](restore-forgets-how-a-board-was-made.md)
- [A restore forgot how long history is kept](restore-forgets-retention.md)
- [A restore left a cluster whose boards were all deleted unable to make any](restore-into-an-emptied-cluster.md)
- [A restore on a slow clock used numbers again](restore-on-a-slow-clock.md)
- [A restore that did not fit killed the new servers](restore-outgrows-the-heap.md)
- [A restore over a slow link never finished](restore-over-a-slow-link.md)
- [`restore` told running clients that their boards did not exist](restore-says-boards-are-gone.md)
- [A test of the restore failed on a starved machine](restore-test-trusts-init.md)
- [A folder that was restored with its boot mark passed for current](restored-boot-mark.md)
- [A restore reserved no room for the boards' recent clients](restored-clients-are-not-reserved.md)
- [A restored cluster's edits left service when the old cluster returned](restored-clusters-edits-leave-service.md)
- [A folder that its own server had put back took no `vouch`](restored-folder-takes-no-vouch.md)
- [Restores and waiting boards were outside the account of memory](restores-and-foundings-outside-the-account.md)
- [A watch that resumed far back was closed as too slow](resumed-watch-is-closed-as-too-slow.md)
- [A replaced process could begin its session again with the same keys](retired-incarnations-forgotten.md)
- [A server with a full disk kept a retired secret valid](retired-secret-on-a-full-disk.md)
- [A retired secret worked through a removed server](retired-secret-through-a-removed-server.md)
- [A server that had lost its keepers refused again every ten seconds](retried-keepers-interrupt-lookups.md)
- [A held edit was applied twice if its client slept through a loss](retry-after-a-long-sleep.md)
- [A server that came back to a roster did not discount its first process](returning-learner-is-not-admitted.md)
- [A returning server caught up a few hundred boards a second, on idle cores](returning-server-catches-up-slowly.md)
- [Returning servers erased the only copies of a history](returning-servers-erase-a-history.md)
- [The TypeScript client never replaced a revoked token](revoked-token-in-the-web-client.md)
- [Two sides of a cluster went on for good on a whole network](rival-sides-never-meet.md)
- [After a restart, the loss of a zone stopped boards until it returned](roster-of-four-meets-a-lost-zone.md)
- [Bug: a roster of three shrank to two](roster-shrinks-to-a-short-target.md)
- [Two changes to membership that were undone](roster-swap-undone.md)
- [A salvaged board lacked its labels](salvage-drops-the-labels.md)
- [Commands printed and took the wrong characters without a UTF-8 locale](salvage-locale.md)
- [Pinned servers restored another cluster's salvaged board](salvage-names-no-cluster.md)
- [`salvage` printed an old state of a damaged copy, and exited 0](salvage-of-a-damaged-copy.md)
- [An expired edit ended `unknown` on any board over a week old](search-begins-in-expired-history.md)
- [A settled search missed a ship that moved between documents](search-misses-a-held-member.md)
- [A search missed a field whose name has a colon](search-splits-at-the-first-colon.md)
- [A few searches ended a server](searches-fill-the-heap.md)
- [After a second restore, nobody called the first cluster](second-restore-forgets-the-first-cluster.md)
- [A second server with the same name ended the first](second-server-ends-the-first.md)
- [A backup, or an edit at the limit, ran the servers of a large board of a user's app out of memory](second-state-outgrows-the-heap.md)
- [Repeating a rejected undo took back another edit](second-undo-undoes-another-edit.md)
- [An empty seed followed a wrong seed into the cluster that was being founded there](seed-follows-a-wrong-founding.md)
- [](seq-reused-after-a-loss.md)
- [A server stopped for a namesake that was gone](server-stops-for-a-namesake-that-is-gone.md)
- [A server that woke beside a fenced one served with its votes](server-wakes-beside-a-fenced-one.md)
- [Setting replicas aside ran servers out of memory, or out of disk](setting-aside-runs-out-of-memory.md)
- [Moves were `aborted` that no retry could help](settled-move-is-aborted.md)
- [A young move was `expired` after a loss](settled-move-is-called-expired.md)
- [A shared JSON parser made replicas of a user's app decide differently](shared-parser.md)
- [An undo or a put mistook a ship that had changed its id or its key](ships-that-change-their-names.md)
- [A short cut gave a deletion a final 409](short-cut-fails-a-deletion.md)
- [](short-timeout-on-a-starved-server.md)
- [A kept copy that had just been listed was forgotten when its server died](shown-copy-is-forgotten.md)
- [A board that had been far larger never moved to a server with room for it](shrunken-board-never-moves.md)
- [An edited side that was forced on a restarted server loses to a later side that nobody edited](side-forced-after-a-restart.md)
- [Two sides of a board both confirmed edits while the directory was down](sides-wait-for-the-directory.md)
- [Two sides of a board did not meet while both of their directories were down](sides-without-a-directory-never-meet.md)
- [SIGTERM aborted moves that the stopping server was working on](sigterm-aborts-a-move.md)
- [Behind a load balancer, the clients stayed with a silent server](silent-server-behind-a-balancer.md)
- [A watch heard nothing while the survivors of a loss could not meet](silent-watch-before-the-first-view.md)
- [A watch behind a narrow link got neither its snapshot nor `stalled`](silent-watch-behind-a-narrow-link.md)
- [A test relied on one call of `System.gc()`](single-collection.md)
- [A member whose application was slow kept its whole backlog in memory](slow-application-fills-the-heap.md)
- [One slow clock dated edits too early](slow-clock-dates-edits.md)
- [Slow disks put a voter in doubt, which aborted moves](slow-disks-put-a-voter-in-doubt.md)
- [The TypeScript client kept replacing a slow connection](slow-link-is-dialled-again-and-again.md)
- [A slow link stopped the feed in both clients](slow-link-stopped-http-answers.md)
- [A machine that could not read its datagrams proposed views of its own](slow-machine-proposes-over-its-backlog.md)
- [A seed that was slow during `init` lost the directory](slow-seed-at-init.md)
- [A server that was far behind refused boards that had their majority](slow-server-refuses.md)
- [Transfers that were only slow were begun again for ever](slow-transfers-never-end.md)
- [Small edits of a user's app could fill the heap unseen](small-edit-multiplies-a-users-state.md)
- [A server with a very small heap ran out of memory while it caught up](small-heap-dies-while-it-catches-up.md)
- [Five ways in which the page saved what nobody meant, or kept a token](small-surprises-of-the-page.md)
- [A snapshot hid pending edits of a live board](snapshot-hides-pending-edits.md)
- [A member was sent one snapshot after another](snapshots-for-ever.md)
- [A sole member trusted its disk after a reboot](sole-member-trusts-its-disk.md)
- [](sole-seed-cannot-found.md)
- [A sole seed took a `vouch` for a disk that it knew to be old](sole-seed-takes-a-false-vouch.md)
- [A sole survivor applied edits of any age](sole-survivor-applies-old-edits.md)
- [A healed partition took a sole survivor's edits out of service](sole-survivors-edits-leave-service.md)
- [Spreading overfilled a new server with a small heap](spreading-overfills-a-small-heap.md)
- [After a reload, a board could be live without the planner's own edits](stale-board-after-a-reload.md)
- [A board that had moved refused short timeouts for ever](stale-location-and-short-timeouts.md)
- [A proposal from a stale member made a good log count as lost](stale-proposal-discounts-a-log.md)
- [The Java client's `readAtLeast` could be older than history that it had read](stale-read-behind-the-history.md)
- [A subject's stalled boards delayed its healthy ones](stalled-boards-delay-their-subject.md)
- [A newcomer's stalled disk stopped a board that had one member down](stalled-newcomer.md)
- [Both clients stayed stalled on a board that was in doubt](stalled-on-a-board-in-doubt.md)
- [A feed that started "now" gave a silent board's whole past](start-now-repeats-a-silent-boards-past.md)
- [A feed that started "now" skipped edits](start-now-skips-edits.md)
- [A start rewrote synced bytes in place](start-rewrites-synced-bytes.md)
- [Bug: a repeated `accept-loss` gave up a keeper that nobody had named](starter-taken-for-left-behind.md)
- [A state as of a time changed after a restore without history](state-as-of-a-time-after-a-restore.md)
- [The state as of a past moment changed afterwards](state-as-of-a-time-changes.md)
- [`status` did not report the lost copies of a removed server](status-omits-removed-servers.md)
- [`status` showed no trouble while a board refused every edit](status-silent-without-room.md)
- [A steady download was cut off as stalled](steady-download-is-cut-off.md)
- [`ok-to-stop` did not claim a process that had just started](stop-claim-misses-a-new-process.md)
- [The systemd unit restarted survivors that had stopped for a restore](stopped-survivors-are-restarted.md)
- [The client sent nothing once the browser had closed its database](store-failure-taken-for-an-outcome.md)
- [The store was seconds behind a loop of edits](store-lags-behind-a-loop.md)
- [A store that was used twice hung, or mixed two users' edits](store-used-for-two-sign-ins.md)
- [A stored edit was overtaken after a change of seed](stored-edit-overtaken-after-a-change-of-seed.md)
- [A stored edit was sent to another cluster](stored-edit-sent-to-another-cluster.md)
- [Stored edits came back over newer ones](stored-edits-come-after-newer-ones.md)
- [A stored move was given up during an outage](stored-move-given-up-in-an-outage.md)
- [One stray server fenced a working fleet](stray-fences-a-working-fleet.md)
- [A client behind a load balancer stayed with a server that was cut off](stuck-behind-a-load-balancer.md)
- [A few subjects in turn left no room for anyone's outcomes](subjects-in-turn-take-all-room.md)
- [The successor of a replaced server stayed without a link for good](successor-shut-out-for-good.md)
- [`status` called live servers silent, and `accept-loss` believed it](surveys-give-up-on-late-servers.md)
- [`accept-loss` and `ok-to-stop` ignored what the failure detectors knew](surveys-ignore-the-detector.md)
- [A survivor applied its share of a move that the lost servers had aborted](survivor-applies-an-aborted-move.md)
- [A survivor that had never received its board did not give way](survivor-without-a-board-insists.md)
- [](survivors-after-a-restore.md)
- [A survivor's fast clock misdated edits, and later expired new ones](survivors-fast-clock.md)
- [Survivors missed a restore although the network was whole](survivors-miss-a-restore.md)
- [An edit at the end of a survivor's log named a lost version, and was applied](survivors-tail-names-a-lost-version.md)
- [A full disk erased the history of quiet boards](sweep-drops-wanted-history.md)
- [A tab did not know that its edits were taken over](tab-misses-a-takeover.md)
- [A React text field saved garbled text](text-field-is-garbled.md)
- [A job for text logs and a crash destroyed the log](text-log-jobs-destroy-the-log.md)
- [A crash during a start erased what the boot mark had shown](the-boot-mark-moves-too-early.md)
- [The front log kept a sector that it had found bad](the-front-log-keeps-a-bad-sector.md)
- [A server was cleared for wiping while it alone had the oldest edits](the-largest-disk-is-cleared.md)
- [A large set of tied boards ran out of time, and split](tied-boards-run-out-of-time.md)
- [One edit under wrong clocks misdated all later edits](time-stays-ahead.md)
- [A request's timeout started only when the gateway read it](timeout-starts-late.md)
- [A crowd that reconnected over TLS never got in](tls-crowd-never-gets-in.md)
- [A link with a token replaced the signed-in planner](token-in-a-link.md)
- [A board stalled when its sequencer died just after it had changed the roster](token-passed-in-an-unheard-view.md)
- [A sequencer passed its token to a member that had yet to catch up](token-passed-to-a-member-far-behind.md)
- [A genuine token with a certificate's thumbprint got 401](token-with-a-thumbprint.md)
- [A transfer under way could spend the reserve of a full disk](transfer-spends-the-reserve.md)
- [The trial of an edit could run a member with a smaller heap out of memory](trial-overfills-a-smaller-member.md)
- [Two seeds failed through faults of their checks](two-checks-at-fault.md)
- [Two members that differed stopped their board while the third was down](two-members-that-differ.md)
- [Two recoveries of the directory got one cluster id](two-recoveries-get-one-id.md)
- [The TypeScript copy and the server named different cranes](two-removed-cranes.md)
- [Two sides of a library group shared an era](two-sides-share-an-era.md)
- [Watches of large boards froze a server](unbounded-work-for-watchers.md)
- [A lost edit's version matched in an app that is no `VersionedState`](undeclared-versions-match-after-a-loss.md)
- [An undo put a ship on another berth after a renumbering in two saves](undo-after-a-renumbering-in-two-saves.md)
- [An undo changed another ship, or another object, that had taken the same place](undo-changes-a-successor.md)
- [The undo of a removal doubled an object that had come back and moved on](undo-doubles-what-has-come-back.md)
- [An undo erased a colleague's edit that the watch had not yet brought](undo-erases-a-colleagues-edit.md)
- [Undoing a pending edit put one ship on two boards](undo-of-a-rejected-edit.md)
- [An undo or an apply moved or overwrote a colleague's value in a document](undo-shifts-a-value-in-an-array.md)
- [A half move was finished after an operator had undone it](undone-half-move-is-finished.md)
- [An unedited survivor took confirmed edits off its board](unedited-survivor-drops-confirmed-edits.md)
- [Unfinished TLS handshakes killed a server, without a token](unfinished-tls-handshakes.md)
- [A board that was deleted during its founding left its name free](unfounded-board-keeps-no-name.md)
- [An edit with an unknown relative version took another's outcome](unknown-version-takes-an-outcome.md)
- [Unread downloads of the page hung the gateway, without a token](unread-downloads.md)
- [Unread error answers killed a server, without a token](unread-error-answers.md)
- [One unreadable journal of the audit log refused every later action](unreadable-audit-journal.md)
- [An unreadable audit file kept new records on one disk](unreadable-journal-stops-all-copies.md)
- [One unreadable sector kept a server from starting](unreadable-sector.md)
- [The page said things that were not true](untrue-statements-of-the-page.md)
- [The upgrade to disk format 9 erased the history of `json` boards with arrays](upgrade-erases-history.md)
- [`useBoard` gave the former user's board](use-board-gives-the-former-users-board.md)
- [A call's id steered the operator's terminal](users-text-steers-the-terminal.md)
- [`verify` and `audit` believed a server of another cluster](verify-and-audit-believe-a-stranger.md)
- [`verify` took one member's answer for another's](verify-believes-another-member.md)
- [`verify` through a cut-off server skipped boards](verify-skips-boards.md)
- [`verify` skipped deleted boards](verify-skips-deleted-boards.md)
- [](version-means-two-things.md)
- [Both clients dropped `view` events after a restore](views-dropped-after-a-restore.md)
- [Pages of the visitor's loopback passed the origin check](visitors-loopback-passes.md)
- [A side gave way while its vote was on the way, and the move was half applied](vote-outlives-its-side.md)
- [After an accepted loss, half of a new, rejected edit was applied](vote-reused-after-a-loss.md)
- [A `vouch` during a view change did nothing](vouch-during-a-view-change.md)
- [A true `vouch` let a replaced server fork its board](vouch-excuses-a-later-admission.md)
- [Without `/dev/shm`, a copy of a disk could be vouched for anywhere](vouch-without-shared-memory.md)
- [A board whose majority waited for memory could not be deleted](waiting-board-cannot-be-deleted.md)
- [Previews that waited for the history filled the heap](waiting-previews-fill-the-heap.md)
- [](watch-ahead-of-its-board.md)
- [A watch that was ahead of its board went on without a snapshot](watch-forgets-that-it-was-ahead.md)
- [A watch stayed live and frozen for ever](watch-freezes-after-an-undeletion.md)
- [A Java watch went on past an event that its listener had failed on](watch-outlives-its-listener.md)
- [A watch stayed stalled for ever after an adoption](watch-stalls-after-an-adoption.md)
- [A client that only watched learned no new servers](watcher-learns-no-new-servers.md)
- [The TypeScript client never connected on a slow link, and the page stayed read-only after an outage](web-client-on-a-slow-link.md)
- [TypeScript requests over HTTP stayed with a failed server](web-http-requests-stayed-with-a-failed-server.md)
- [An unedited side that has won a contest sets aside the only side that was edited](winner-inherits-a-time-of-choice.md)
- [](wiped-seeds.md)
- [Tied boards gave up their working sides although nobody had edited a survivor](working-side-given-up-on-a-guess.md)
- [Watchers were told that a written-off board had ended](written-off-board-ends-its-watches.md)
- [A written-off board was 404 while it confirmed edits](written-off-board-is-denied.md)
- [A written-off board stayed away although its server was back](written-off-board-stays-away.md)
- [Presence said that the wrong client had left](wrong-client-leaves.md)
- [One wrong clock let a rejected edit in after a loss](wrong-clock-admits-a-late-copy.md)
- [Wrong clocks expired a history that was a minute old](wrong-clocks-expire-history.md)
- [An empty server joined the wrong cluster, and stayed there](wrong-cluster-joined.md)
- [The reclaiming of seeds stopped the wrong cluster](wrong-cluster-reclaims-the-seeds.md)
- [The wrong side sometimes went on when the sides of a mistaken `accept-loss` met](wrong-side-after-a-heal.md)
- [A wrong state was not compared while edits kept coming](wrong-state-under-steady-load.md)
