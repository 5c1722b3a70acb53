# Which known issues are assumptions, and why

**Decision:** a case becomes [a stated assumption](../../docs/promises.md#assumptions) only if no rule can prevent it, and a passing test shows how far its harm goes. Every other case stays a known issue, with its expected failure.

**Revised:** an independent review found that six of the arguments below prove less than was claimed, since the harm can be avoided or reported. The sole member's old disk, the unpinned server, the era that is given twice, the directory's recovery, wrong clocks and pipelined requests are known issues again, and so is the unedited survivor.

## The problem

The README listed 39 known issues at `b7cd8d86`. Some were bugs, and some asked for the impossible. Their expected failures looked alike, so a reader could not tell which might ever be fixed.
An expected failure also checks almost nothing, since it still fails if the harm grows.

| Option | Result |
| --- | --- |
| Keep every expected failure. | That was the former state. The test of an old seed's board failed because the board was gone, and hid that its confirmed edits were reported nowhere. |
| Call every hard case an assumption. | Rejected. The argument for floods, below, proves less than its test asks. |
| Check each argument, and test the bound. | Chosen. |

## The arguments

Most have one form. Two runs give a server the same disk and the same messages, and it must act in one of them. So it acts in the other too.

| Assumption | Why no rule can replace it | The test of its bound |
| --- | --- | --- |
| Most disks are sound. | An old disk looks like a restart. [The model](roster-model.md) shows why less will not do. | There is no bound for several old disks. |
| Servers that are declared lost are off. | A cut-off majority sees an ordinary partition, and must confirm edits. The survivor sees an ordinary loss, and must obey. If both are edited, one order cannot hold both. If only the lost side is edited, giving it up is [our choice](issued-eras.md), since choosing by contest kept losing edits. The old servers of [a restore](../bugs/survivors-after-a-restore.md#what-is-left) are in the same position. | `SoleSurvivorTest.serversThatWereDeclaredLostAndRestartBehindAPartitionKeepTheirEditInACopy`, `WhichClusterTest.whatSurvivorsConfirmWhileTheyAreCutOffFromARestoreStaysReadableAndIsReported` |
| A loss may halve a move. | [One board cannot apply its share late, nor the other take its own back](moves-across-a-loss.md#what-cannot-be-prevented). No further round closes the race with a superseded voter. | `TiedBoardsTest.aMoveWithABoardThatHasOneSideIsListedAndItsOtherShareIsKept`, `UnderWayAtTheCutTest.aVoteFromAnEraThatIsSupersededUnknownToTheDeciderLeavesAListedHalf` |
| A lost directory is recovered once, with every absent server named. | [Forgotten servers look like servers that never existed](../bugs/one-name-means-two-boards.md#what-is-left), and [each part of a fleet looks like all that is left](../bugs/overlapping-accept-loss.md#what-is-left). | `DirectoryLossTest.aNameThatIsTakenAgainLeavesBothBoardsWholeAndApart`, `OverlappingRebuildsTest.twoRebuildsThatNoServerLinksGetTwoIdsAndAtMostOneServesOnceTheyMeet` |
| No sole member starts on an old disk. | [Its disk is that of a group of one that has merely restarted](../bugs/old-disk-of-a-sole-member.md#what-is-left), which must go on without an operator. | `GrownGroupTest.whatSuchADiskDeliversAloneReachesNoOtherMemberAndStaysInItsCopy`, `OldSoleSeedTest.aBoardThatItMadeBesideServersThatMissedTheGrowthBecomesAKeptCopy` |
| An empty server is pinned, or reaches its cluster. | [Empty seeds look like a first day](pinning-the-cluster.md), and a namesake like a replacement. | `WhichClusterTest.aClusterThatInitFoundedOnCutOffSeedsIsFencedAndTheOldOneGoesOn`, `whatTheSecondClusterConfirmedCanBeReadAfterItsServersHaveRestarted`, `PinnedClusterTest.withoutAPinTheNamesakeCostsThatClusterNothingAndAPinThenRefusesItsFolder` |
| A program never gives two sides the same era. | Sides that cannot talk share no counter, and the library has no directory. It is the caller's contract. The library could still report such a meeting, and does not. | `EraStartTest.twoSidesThatAProgramGivesOneEraDoNotMixUntilOneIsGivenTheNext` |
| A device does not hide its write unit. | [For any padding, a larger hidden unit exists](torn-sectors.md#limits). | `StorageLimitsTest` |
| No other program destroys every copy. | The disks are then the same whatever the edits, the history or the records were. | `StorageLimitsTest`, `DestroyedCopiesTest`, `ReplicatedAuditLogTest` |
| The sender of a rescue keeps a record. | [A sole survivor must act](records-of-rescues.md#what-is-left), and has no second disk. | `ReplicatedAuditLogTest` |
| Memory does not change by itself. | [A bit can flip after the last check](users-states-check-themselves.md#what-is-assumed). | `FlippedBitTest` |
| Clocks are roughly right. | [With enough clients, two runs leave the same bounded summary](../bugs/expired-after-wrong-clocks.md#what-is-left), and one edit is a copy in the first and new in the second. The week and the 65,536 names are choices, but some limit is not. [Only time or chance](no-seq-means-two-edits.md#what-is-left) separates the numbers of sides that cannot talk. | `ForgettingTest.suchRefusalsHaveNoEffectAndEndOnceRealTimeHasPassedTheNamelessClients` |
| A server gets processor time. | [Only a thread that runs can answer](../bugs/late-answers-in-a-surge.md#what-is-left). One that first runs after the timeout [cannot have confirmed the edit](../bugs/short-timeout-on-a-starved-server.md), and a refusal tells the client more than `unknown`. | `StarvedGatewayTest` |
| Short timeouts are not pipelined. | [HTTP/1.1 lets no answer overtake another](../bugs/pipelined-timeouts-add-up.md#what-is-left). The second request can be on time only if the first is cut short. | `PipelinedTimeoutTest` |

A disk from before a wipe is a wait and not an assumption. [It cannot be told from a replaced machine](replacement-is-final.md), so one of the two must lose, and `ReplacedServerTest` shows the report and each remedy.

## Where the argument did not hold

**Floods.** The heap is finite and outcomes must be remembered, so some subject must be refused at some point. But the test asks for only 1,000 outcomes, or 160 KB of a pool of 10 MiB, after twelve floods.
A fixed quota for each subject would grant that. The low limit comes from our rule for sharing the pool, so it stays a known issue. `BoardMemoryTest` now also shows that the refusals end.

**An old seed's boards.** The argument shows that such a board can be made, and that the real directory cannot keep it. It does not excuse hiding its edits. The replicas stayed on disk, but no status, list or backup had them.
A server whose copy of the directory has one member, and is replaced by one that has grown, now compares the two. It makes a kept copy of each edited board that the real directory never had.

We first compared only names and group numbers. But both directories give out the same next number, so a name that is made on both sides can match in both. Different rosters under one epoch now tell those two apart.
Once the real board has changed its roster, nothing in the entry does, and that case stays a known issue. Closing it needs an id for each founding, in the directory and in the replicas' messages.

The first fix also delayed the next board that got such a number by 15 s, on three seeds of five. Its founders had just set that group aside, and formed no view. They now ask for another number at once.

That comparison has since been [replaced by numbers that do not collide](sole-seed-skips-group-numbers.md).

## Promises that were reworded

Eight of [the promises](../../testing/torture/promises.md) now say less than they did. Their former words were these.

| | Former words | Why they changed |
| --- | --- | --- |
| P11 | Killing, pausing, cutting off, wiping or restarting a node, or a power loss on all, may cost time but never a right answer. | That time can be [a wait for an operator](replacement-is-final.md). |
| P12 | A node that comes back with an old or empty disk catches up before it votes. | A disk from before a wipe must also be admitted again. |
| P23 | `version` is the `seq` of the edit that last wrote the call. | [No `seq` may mean two edits](no-seq-means-two-edits.md). |
| P32 | `seq` starts at 0 and grows by one with each applied edit. | The same. |
| P35 | A resend returns the first final outcome, `held` and `aborted` included, for 5 minutes from `at`. | The same. |
| P40 | `confirmed` is final: durable, and applied on every board named, at the `seqs` given. | The same. |
| P70 | A watch with `after` starts at `after`+1, or, only if history no longer reaches back, with a snapshot that is never older than `after`. | [Its client may have seen lost edits](../bugs/watch-ahead-of-its-board.md). That a replica uses only its own history is a choice, and not forced. |
| P108 | No edit and no failover depends on the directory, and `status` works without it, within 3 s. | Only the directory can say that a disk from before a wipe is not a replaced machine's. |
