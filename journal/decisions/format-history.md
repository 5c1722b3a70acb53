# What changed in each format

This entry lists the changes from disk format 6 to 11. Formats 8 and 9 were never released. Format 8 is no longer read, although the paragraphs below, which date from its time, say that it is.
[docs/formats.md](../../docs/formats.md) has the present rules.

Disk format 7 replaced a board's floor on `at` by tombstones ([why](wrong-clocks.md)). Format 6 is still read, and its log is
replayed by its own rule, which `Format6Test` pins. A build that writes format 6 speaks wire 2, and cannot share a cluster with this one.

Within format 7, and before any release, the log gained frames for [the pieces of a checkpoint](../experiments/large-checkpoints.md#the-groups-own-checkpoint). A build from before that stops at such a frame.

Disk format 8 and wire 5 came with the fixes that [the journal lists under "Bugs"](../bugs/README.md). Formats 6 and 7 are still read, and their logs are replayed
by the rules under which they were written. A build that writes format 7 speaks wire 4. It cannot share a cluster with this one, nor read its disks, so stop all servers to upgrade. These things changed:

- The directory has `ReportRoom`, and a server's entry an optional `isFull`. Placement changes only for a server that has sent one.
- An edit's timestamps say that it was logged in format 8. Only such an edit is `held` for a window that an operation after a failing one wants.
- `GET /v1/cluster` gives the cluster's id, and the requests of a backup or a restore name it.
- A data folder has the file `audit.reserve`, which takes audit records while the disk is full. It is made if it is missing.
- The steps that commit and release a hold have new kinds, which name the edit. Only such a release makes a voter remember its part, and it carries the sender's clock readings. A receipt may say that the part is lost.
- A new step, `Inquire`, asks a voter whether an edit is committed there.
- A board may have a second ledger of history, under the complement of its group's number, with the events that it has copied from its peers.
- The first view of an era carries its coordinator's wall clock, and how far the coordinator had delivered. A board's `seq` jumps, and a berth plan renews versions, only at such a view, and its snapshot lists the jumps.
- The directory has the changes `WriteOff`, `Reinstate` and `AwaitServers`. A deleted board's record may keep its entry, and an era may list awaited servers; both are omitted when empty.
- `Assign` and a removed server's record may carry the time of the command. A replica's report has its mandate's time, and a hello names the side of the directory that its `Holder` is from.
- A roster may carry a mandate, which says when an operator last chose its chain. A bit beside `isDecreed` announces it, and the directory's JSON omits it when there is none.
- The directory has `EndRestore`, and its founding and header an optional flag for a restore. A backup's manifest ends with the cluster's id, which older backups lack.
- A hello's `Holder` ends with the epoch of the directory's roster in its sender's mirror.
- A hello carries a `Claim`. A server's identity ends with the digest of the seeds that it has seen in its cluster. A request to found a cluster names its step, and a seed answers it with the directory's roster.
- Wire: a list of boards says whether a restore is under way, and a server can ask a keeper for all servers, including the removed ones.
- A server's identity says whether its disk is new, that is, has never been ready. An older identity is read as not new.
- Wire: a state transfer has two more messages, `Reminder` and `Cancel`, and a `Fetch` says whether it outlasts a suspicion.
- The log has three new kinds of frame: `CARRIED`, `TAKEN_OVER` and `REFERENCES`. A copy that is set aside uses them, and its description has three more fields. Copies of format 7 are still kept and salvaged.
- A board's log has a new kind of message, `Forget`, which drops old outcomes without an edit. A heartbeat reports how much more its sender's boards may take.
- A replica's hard state ends with the identity of its log, the view and the roster epoch of its last flush, and [the admissions](../../ARCHITECTURE.md#two-processes-of-one-name) that it knows. Proposals, reports and statuses carry them too.
- A hello says why it refuses a session, whom its sender lists under the recipient's name, and how often the sender has renewed its session with the recipient.

Disk format 9 and wire 6 came with later fixes of that list. Formats 6 to 8 are still read, and replayed by their own rules. As before, stop all servers to upgrade.
Both numbers cover all the commits of those fixes, none of which was released, so a build from among them cannot be upgraded to a later one. These things changed:

- An edit or a decision may end with a flag that makes it tentative: if it is `held` while the board has undecided votes, it records no outcome. `Inquire` may be answered with "wait".
- The directory has `SetRestoring`, after which its header keeps the flag for a restore, as false. A hello to another cluster may carry the claims `RECLAIMED` and `SUPERSEDED`.
- The directory has `AwaitStrangers`. An era may then await servers that have no record, and `Assign` removes one from that list.
- Wire: a hello from a process with the recipient's own name is answered with a refusal.
- Wire: the group library's `createGroup` asks all other servers first, on a protocol of its own, `CREATION`.
- A batch of a board's history begins with a mark in the log. One without it is not compared with a replay.
- An admission may list the incarnations that views have named since, behind a mark.
- Wire: a server whose keepers all fail asks a seed for a `Bypass`.
- The directory's header and its `FoundCluster` have the time of the founding. A hello carries that time, and may carry the claim `IN_USE`.
- A directory that was rebuilt from an excerpt awaits the name `unlisted-servers`, and keeps it when an era begins.
- Wire: a request to join names the server's address and its seeds.
- The hash in a checkpoint also covers holds, open decisions, remembered outcomes and their logical clock. An older checkpoint is checked by the hash that it had. Wire: the reply in a round of reads carries a hash.
- The ledger of copied history has a state, the last edit that is still wanted. Wire: a status says whether its replica holds leavers, and `HistoryCopy` asks one peer for a page.
- An edit's timestamps may be of format 9, and then say for how many days tombstones keep their clients' names. Only such an edit is refused, instead of `expired`, for a time that a nameless tombstone covers.
- Wire: a member's status says whether its replica is waiting for memory, or for disk space for what it fetches.
- A data folder has the file `log.marks`, which says which batch of the log was begun last. It is made if it is missing. The log has a new kind of frame, `LOST_PIECE`. Since format 11, that file is [only a copy](../experiments/one-sync.md).
- A server's ledger 10 records the size of its heap, and the heap that its boards need. A folder without it starts with any heap.
- A forced roster's mandate ends with how far the forced replica had come. A third bit announces that, and the directory's JSON omits it when there is none.
- Wire: replicas of rival chains exchange a `Stance`, and one that has heard of a later choice sends one to its peers.
- A board's snapshot lists its latest multi-board edit with each of up to 32 other boards. Wire: `CompareSides` and `ShowSides` gather those lists, and yield one choice for all tied boards, and an excerpt includes the servers that its boards have lost.
- A board's snapshot has its logical clock at the last jump of `seq`, and counts the parts from before it that were applied since. Wire: a `Stance` can concede subject to a comparison of the sides.
- The server's ledger 3 has the servers that an operator named for a loss of the directory, until the directory has recorded them.
- The first view of an era has a new marker. Only at such a view are versions renewed in held calls, in a plan that they overfill, and in a user's app.
- The directory's `Delete` has a flag with which it also ends a write-off, and `Reinstate` names the copy's server and epoch. A server's vitals count its copies that were declared lost, and a board's trouble names the deciders that are written off.
- The directory's `Forget` lists the commits that a deleted decider owes to voters that were written off, and the board's record keeps them. Wire: a voter asks for them with `Recall`.
- A berth plan's `equip` may have the guards `ifBerths`, `ifCranes` and `ifTimeZone`, and with a list's guard can mark a name as reused. Earlier builds refused those fields, so no older log has them.
- A `json` array has [another hash](../../docs/hashes.md#json). Older checkpoints, backups and logged restores are checked by the former one (`Format8Hash`).
- Wire: a `Fetch` names the end of its sender's log and the part of a snapshot that it has kept, and a `Chunk` names the bytes that it follows.
- A backup's manifest may end with the names of deleted boards, and the directory has `Retire` for them. Wire: a list of boards may be of those names, and a restore sends them.
- A piece of a restore has a new kind, which says how much heap its board will take. The snapshot of a board that is being loaded ends with that number.

Disk format 10 and wire 7 came with the last fixes of that list. Formats 6 to 9 are still read, and replayed by their own rules. As before, stop all servers to upgrade. These things changed:

- A decision ends with the `seq` at which its attempt began. Only such a decision waits for its ratification, which is a commit step that the decider sends to itself.
- Wire: a new step, `Verify`, asks a voter whether it still has a part that it applied.
- An edit may end with a second flag, `mayNotGrow`. It is then refused, and records no outcome, if it makes the JSON of a user's app longer. Applied, it begins a new base of that app's replay log.
- A board's log has a new kind of message, `Rebase`, which begins a new base of the replay log of a user's app without an edit.
- The directory's `CreateBoard`, and a board's entry, have the size of a board that comes from a backup. It is omitted for others. Wire: a restore's `Enter` has a new kind, which carries that size.
- In a backup, and in the answer to its `Copy`, the state of a user's app may be a zero byte and the app's replay log, in place of JSON.
- The directory's `Delete` ends with `retiresUnfounded`. Only such a deletion retires the name of a board that is still being founded.
- Wire: a recheck lists the admissions of logs that its view is about to carry out.
- Wire: the answer to `ShowSides` says whether a replica is at work, and marks the holds that were asked for since the last jump of `seq`.
- A record of a board's history may contain its part of a multi-board edit, behind a mark. A batch's checksum leaves such parts out.
- The mandate of a roster may end with its `descent`: where each of the last eight forced chains left the one before. Wire: a stance names both chains.
- The directory has a new change, `Redirect`, which sends a board to servers that have the memory for it.
- A mandate whose time was inherited from a rival ends with `chosenMillis`, the time of its own choice. A fifth bit announces that, and the directory's JSON omits it when there is none.
- A board's snapshot has the view before each jump of `seq`, and the view of its last edit. Wire: a stance ends with the `seq` and the view at which its sender's chain left the common one.
- The directory's `Report` ends with `endsRivalsTargets`. Only such a report cancels a move that was planned for another chain of rosters.
- Wire: `CompareSides` names further servers to ask. An uncertain answer lets the working side go on only if another board may keep a share, and otherwise leaves that to the asker.
- Wire: `ClaimRebuild` and its answer, `Claimants`, let only one server rebuild the directory.

Disk format 11 and wire 8 came with [the eras that the directory issues](issued-eras.md). These things changed on disk:

- A roster may carry a `Decree`, and a replica's hard state may end with the roster that has frozen it.
- A server's identity has the ancestors of its cluster's id, and an id that it has promised to take. Its ledger 4 has the servers that fence it.
- The directory has the changes `IssueEras` and `RecordId`, and its header may record ancestors and a fence.
- A hold, a commit and a decision name their eras. A board's snapshot has its era, its last certain `seq` and a tally of its moves, and no longer lists shared edits or the views of its jumps.
- The directory has the change `SkipGroups`, which only a directory that was founded on one seed takes.
- `Create` may end with the board's first `seq`, and a copy may be set aside as `REDUNDANT`.
- A backup's header names the oldest format that can read its records.
- A segment ends with [a trailer of two marks](../experiments/one-sync.md). History is in the archive's packs, and no longer in the log.
- A server's ledger 7 names its last process and its lineage, and a replica's hard state says where [its proof](restart-beside-a-dead-server.md) is.
- A data folder records its number of lanes, and a roster may name a lane.
- A board's message has the time that a majority has reached, and may carry [steps of moves](../experiments/cheaper-moves.md).
- A board's message [names its format](version-gate.md), and has no optional ending. A hard state and a set-aside copy name theirs after the fields of format 10.
- The directory records the active format, each server's build and a pause of replacement, with the changes `Finalize`, `RecordFormat` and `PauseReplacement`.

## Formats 11 to 13

Since format 11, a segment of the log ends with 8 KiB of marks, of which `log.marks` is a copy. Older segments keep their marks in that file alone.

Format 12 adds these, and [some fixes wait for it](../../docs/known-issues.md#until-an-upgrade-is-finalized):

| where | what |
| --- | --- |
| The directory | Each server's heap, a change that moves a board off a full one, the era in which a deleted board was sealed, each server's kept and frozen copies (reported in parts, and marked when deleted), and the retention of a board that is being founded. |
| A board | A request for a move's outcome, a deleted board's handover of outcomes, a vote that a move is settled, the edits that a loss has renumbered, an entry that sets its time back, the requests, the entry and the snapshot's field by which it redoes lost edits, an entry that makes `seq` jump, retries that name their earlier tries, the time of its last loss, a prefix for an app's reserved reasons, split fingerprints for edits with relative versions, and a full berth plan's count of what its holds will free. |
| An app | The version that [finds its jar's resources](../../docs/apps.md#versions). |
| The commands | The claims that `ok-to-stop` makes, and a restore's upload of a history. |
| A kept copy | Its transfer to other servers, and its name in its description. |
| A backup | Kept copies, histories, and the list of boards that it lacks. |
| A group | The view number at which a disk was vouched for, claims of deposited proofs, the exact place of a proof, the boot mark that a process found, questions about missing lanes, and whether a founder is new. |
| The log | Lists of a ledger's frames, and frames that a full disk has moved one by one. |
| A feed of events between servers | Its subscriber's pace, and its source's word that it is behind or delayed. |
| The archive | Each stream's lost, expired and replaced ranges, the files that replaced them and its marks of age, a peer's word that edits have expired, and each lane's running time and newest file number. |

Format 13 adds these:

| where | what |
| --- | --- |
| The directory | A drain or a removal that is ordered again after a loss, and is not judged again. |
| A link | Datagrams of up to 8,848 bytes, and the padding that probes for them. |
| The directory | The regulars of a board that has stand-ins, a review's list of absent servers, and whether a server that is down had stopped cleanly. |
| A copy of the history | A request for a page as one compressed block, and its answer. |
| A berth plan | The names that pass to another berth or crane, in its state and hash. |
| The log | A mark's list of its batch's ledgers. The front log in `front/`, and the write of it that a batch names. |
| A heartbeat | How busy its sender is, how late its disk, and whom it does not reach. |
| A kept copy | Duplicates of a frozen replica, whose name it keeps when it is set aside. In the directory, a note on each row, and reports that replace a range of rows. |
| A user's app | A replay log with every call, in snapshots and backups. A board switches to it at its next edit or hold. |
| A backup | Each board's era, time and tally of moves, the servers' addresses, and the boards that were written off. Earlier releases ignore them. |
| An edit's time | An entry that gives its edits no time, the time from which a board was set back, and a negative view that marks an edit's time as uncertain. |
| `accept-loss` | `--only-if-sure`, which an earlier release would ignore. |
| A restored board | The time of its restore, in the entry that opens it and in snapshots. |
| A board's marks | Its labels and deletion mark, in an entry, snapshots, backups and answers to reads. The directory's note of a deletion, and each lane's record of its age. Surveys of the boards' heads, and the requests of the feed and of search. |
| A board's past | Bases in its history and in backups, their schedule in snapshots, the questions about the past with their answers, and an edit's `ifSeq`. |
| A board's era | Its id, in snapshots, a restore's image and answers to reads. The cluster's id in a board's first entry, and a client's era in a forwarded edit, a request for a vote and a check of its own. |
| A restored board | The tally of moves in its image, and its snapshot's mark that this was whole. |
| A restored directory | The cluster of its backup, that cluster's addresses, and whether it replaces it. Its servers say the first and the last when they meet another directory. |
| A board's outcomes | The name of the earlier try that has confirmed a retry, a flag on an edit without `at`, a forwarded edit's `sentIn`, and the setting that requires `at`, which snapshots and backups hold as a tombstone. |

## Format 14

| where | what |
| --- | --- |
| The directory | A rival's mark that it has edits of its own, a restore's time and its mark that it is a trial, and the strangers that a recovery records with its id. A repeated restore adds to the old cluster's addresses. An offered deletion can carry the commits that it owes. |
| A lane | The cluster's id at its latest change, the time of its last edit, and when it left each ancestor. Servers tell each other the first two when they meet. |
| The built-in apps | A patch's `add` obeys `ifAbsent`. A guarded `equip` may remove and add a name that the plan has. |
| A board's era | Its id joins its two oldest eras instead of leaving one out. |
| A history | The edits that it has cut, in its state. The answer that a replica has an unconfirmed record of missing edits. A resize keeps the absentees. A heartbeat says that the archive is full, in a bit that earlier builds ignore. |
| A heartbeat | Whether its link is jammed, with how many hosts its sender has such trouble, and whether that is choked. |
| Relayed feed | A read of the feed that one server refers to another, the question for where a board is, and the question and answer with which a feed follows a keeper's surveys. |
| Revisions | A change of a board's settings or an order that names one, the questions for them, and their record in a board's snapshot and in the directory. |
| An edit | A forwarded revert's `toSeq`, and an entry that only confirms an empty revert, or rejects a version of another era. |
| A restored board | The size and the pins with which it was created. |
| The time of a change | A change of a board's settings carries one, a snapshot has that of the board's last change, and servers tell each other the latest when they meet. The directory records whose edits an adoption or a removal has given up. |
| A move | A vote that names a deletion, a purge or a full quota, and a decider's outcome that names its own deletion. |
| A survey | The size of a board that has no majority. |
| A roster | It may swap one server for another, and then names the view that proposed it. A view may have a guest. |
