# Independent reviews of changed tests and protocols

**Decision:** A test that was changed because it was wrong, and each risky change to a protocol, is checked by someone who did not write it. **Commit:** "docs: list the new promises and everything that is known to be broken". **Status:** still holds.

## Replaced tests

| test | how it was checked | verdict |
| --- | --- | --- |
| `StateTransferTest.aTailOfTwentyBatches…` (`e9ca78ff`) | The receiver was made never to enlarge its requests. | It is as strict. It failed on seeds 1 to 20, and passed on all of them without that bug. |
| `ProgressTest.aTakerThatHasUsedTheToken…` (`e9ca78ff`) | The rule that it guards was removed from `isTokenStranded`. | It is as strict, with the same result. |
| `AdmissionQueueTest` (`7b527dfe`) | Each changed limit was compared with the old one. | Six cases became stricter and two looser. The cold-code case no longer made edits queue for 500 ms, and a stalled board's share had lost its lower bound. Both are restored. |
| `OverloadedGatewayTest` (`7b527dfe`) | By reading. | It is as strict. It only begins a new turn. |
| `WebSocketApiTest` (`d6741516`) | By reading. | The old test required the pauses that were removed. Any pause would backdate the stamp that the new one checks. So would a stall of the test's server for over a second. |
| `RetryPolicyTest` (`3a85d312`) | The threshold was raised, and the window was made never to shrink. | The rule changed on purpose, and the new case is as strict for it. No case noticed a window that never shrinks, and growth was tested only at 300 ms. Both gaps are closed. |
| `LivenessCheck` (`3ddfe1ea`) | By reading, and with seed 7029728. | The old check was wrong, since the contract lets a board in doubt refuse default reads. The excuse was too wide, because the doubt of a paused or cut-off replica counted. Now only the servers that could lead the board count. |
| `ReplicatedAuditLogTest` (`99a1573d`) | By reading. | The old test required refusals that the design gave up. The new ones did not show that a server which cannot write waits for its second peer, or that a refused action never starts. Both are restored. |
| `IdentityProviderTest` and `sign-in.spec.ts` (`28316cba`) | By reading. | The old tests were wrong, since the contract allows any 64 characters. Each forgery is still tried. The browser test had come to accept any 400, and now checks the message too. |
| `AdmissionQueueTest`, `OverloadedGatewayTest` and `WebSocketApiTest` again (`0106aaa` to `0f1f6f0b`) | A second reader compared every changed line. | Two more losses are restored. The case of 100 stalled boards compared with the old window's size, so it no longer showed that they had filled their share. The ping behind 2,048 open requests no longer had to succeed. One stalled board may now hold 2,731 edits instead of 32, which is the design's change and is tested exactly. |
| `ExactlyOnceTest.oneClockAYearAheadExpiresNothing` (`0f7672c9`) | By reading. | The old test was wrong. It required a confirmation from a replica that cannot tell its own fast clock from an old edit, which EXPIRY forbids. The new one still fails if one clock expires an edit, and requires the confirmation once a second clock is heard. |
| `StallDetectorTest` (`312af827`) | By reading. | It is as strict. The limit is still tested to the millisecond, and the changed helper moves no other case's time. |
| `ClusterIdTest` (`42dd8c47`) | By reading, and not by undoing the fix. | It is new, and replaces nothing. It asserts that the wiped server has no replica of the directory, but only its timing keeps a mirror away. |
| `RetryPolicyTest` again (`d4eb0247`) | By reading. | It is stricter. The window must grow at 900 ms instead of 300 ms, and must shrink. |
| The five restored tests and checks (`0a95fa24`) | By reading. | Each gains an assertion, raises a bound or narrows an excuse. The audit case now allows 700 ms in all, which is still less than the second after which an action starts without its peers. |
| `TlsTest` (`3995af89`) | By reading. | The old test expected the number format that `8b2657c1` replaced. The new one is stricter, since it matches the whole line. |
| `torture load --sample` (`421267c4`) | By reading. | No rule of the checker changed, and nothing changes without the flag. With it the run covers less: it makes no boards with an affinity, sees no server outside the sample, and sees no later change of placement. `bench/fleet` uses it above 100 servers. |

## Changes to the protocols

| commit | verdict |
| --- | --- |
| `7b527dfe`, admission | **It had two defects, which are fixed.** Each idle board may start one edit, so one subject's 200 stalled boards with large edits filled the window, and everyone else's boards took one edit at a time. And a board that had once found the window full waited for its own open edit, even a slow multi-board one, after the window had emptied. |
| `d6741516`, reading WebSockets | No defect was found. Memory stays bounded, but a client that ignores refusals now costs the gateway's processor time. |
| `67dbf052`, a mirror in pieces | No defect was found. The random simulation never fills one piece, so it was run with pieces of 400 bytes, and seeds 7100001 to 7101200 passed. Old checkpoints still read. An older build cannot read one in pieces, which is allowed only because no release has been named. |
| `e9ca78ff`, waiting for a spare | No defect was found. A flushing replica with a full disk no longer fetches from servers outside the view, but it could not log edits anyway. |
| `603255b3` and `2a5a43b0`, greetings | **They widen a known weakness, which is not fixed.** In a trial, 100 empty servers greeted five seeds. Four were behind and ignored most greetings, and the fifth belonged to another cluster with the same secret. Many of the servers accepted that one. A stray seed normally stops itself, so this needs a wrong address in `--seeds`. Requiring a majority of the seeds would undo [the bounded cold start](../decisions/cold-start.md). |
| `739c7baf`, the last resort | No defect was found. |
| `62f25750`, reserving a server | No defect was found. It affects only where tokens go. |
| `0f7672c9`, unknown clocks | No new defect was found. **One exception to EXPIRY remains.** A roster of one, which `accept-loss` can leave, has a floor of zero and is exempt from the refusal. Until it grows, it applies an edit of any age that it has never seen. Tombstones still keep an edit from being applied twice. |
| `42dd8c47`, saving the cluster's id | No new defect was found. The id comes from the seeds' present answers, and not from the peer that sent the replica. So it is still not saved if the last seed that named it is wiped, and answers again, between that peer's handshake and its first status. That is the known case in which all seeds were wiped. |
| `c045ea1c`, notices to a server that is gone | No defect was found. A notice is built when it is sent, and later statuses follow it in the same stream, so it cannot undo a readmission. |
| `c26bad8d`, links after an outage | No defect was found. A second of idleness counts as an outage too, so losses in the first burst after it shrink the window but do not raise the loss rate. |
| `bf8508c0`, forgetting a lag | No defect was found. |
| `0f5f5139`, readiness | No defect was found. A server is also unready when it lags but has nobody to send its clients to. After a first episode one peer's complaint is enough, so one narrow link can take a server out of a load balancer. |
| `5f0a63cc`, one core | No wrong answer or permanent stall was found. A catch-up keeps its permit for as long as its donor has more. So two busy boards that a one-core server cannot overtake delay all its other background catch-ups until their load eases, where it took 64 before. Fetches for a flush from the view's members need no permit. |
| `a86f4236`, fewer lambdas | It does not change behaviour. |

The last eight commits were reviewed by reading alone, and the cases that their rows describe were not reproduced.

## What the torture runs found

[The first run](torture-runs-with-49-checks.md) at `2a5a43b0` broke two checks. In both cases a server was refusing edits because its peers had complained that it lagged.

- **REFUSALS_END.** A server had heavy packet loss just before a partition of 18 s. After the heal, its boards took 1.75 s to recover, and it was then found slow.
  A link kept its loss rate and its pacing through an outage. In a test of one link, 300 kB took 1,220 ms after such a heal, against 8 ms after a clean one.
  A link now forgets both after a second without an acknowledgement. The record does not show the links' state, so this cause is inferred.
- **HAND_OVER.** A restarted server was cold and behind, but `/readyz` was 200, so the next server was stopped. A server that sends its clients elsewhere is no longer ready.
- **A permanent stall.** With that change, seed 7200808 never became ready. A server that had stopped monitoring another never sampled its lag again, and repeated
  its last complaint in every answer. The other server then refused its clients' edits for ever. No checker had noticed, because clients go elsewhere. The lag is now forgotten when monitoring ends.

The second run, with those fixes, met two other faults.

- **A second permanent stall.** A member of the directory was paused soon after a partition, and was replaced. Its peers sent no notice to a server that was gone, because they expected it to send its status
  when it returned. But it woke as an idle follower with nothing new to say, and its peers' last statuses had been stuck behind full links. Its mirror was fed by that replica, so it never learned of another board.
  The notice is now always sent, and waits in memory for a server that stays dead. The simulator stalled in 45% of the runs that were shaped like this episode, and in none of 91 after the fix (`PausedDirectoryMemberTest`).
- **ANSWER_TIME.** In a surge, two servers on the busy machine answered four requests 0.26 to 0.41 s after their timeouts. [That is not solved](../decisions/admission.md#not-solved-late-answers-from-a-starved-server).

The last run, at `3995af89` on a nearly quiet machine, kept every check but one.

- **ANSWER_TIME again.** All servers were killed at 45.5 s and listened again at 47.6 s, and a surge lasted from 51.3 to 60.3 s. In it, s3 refused 28 edits on WebSockets as `overloaded`, 0.26 to 0.49 s after their timeouts.
  The recorder was not late during any of them. So the fault does not need a busy machine: a surge on servers that have just started is enough. The record does not say which three servers shared the processor,
  so it is inferred that s3 was one of them.

## A later review: late boards, watches, probes and placement by load

It covers the commits after `e06c444e`, up to `c32e1046`.

| test | how it was checked | verdict |
| --- | --- | --- |
| The torture checker's BOARD_LOSS (`8a5f6a87`) | With doctored records, and with a run of `lose edits`. | The old rule was wrong: `accept-loss` goes on from a survivor's log, whose tail may be in an order that was never confirmed. **The new rule was too wide.** It let an edit change its `seq` although it was sent after the survivor had died, and it counted a mere change of places as a tested loss. Both records now fail (`981ed96c`). |
| `FleetCommandsTest` (`3645e7d3`) | By reading. | The old test was wrong on a slow machine. **The new one was looser**: it passed if a first `init` claimed that the cluster existed. The audit log must now show an `init` that may have founded it (`22877a77`). |
| `sign-in.spec.ts` (`1fe736c1`) | By reading. | Each of the two tests gains an assertion and loses none. Neither now signs in again before the page turns read-only, which they used to do by chance. |
| The `openapi` stage (`27524fd3`) | By reading. | Only its port changed. |
| `LateBoardTest` and `ExcerptTest` (`b8e2d6c6`) | The wait for a late step and the sharing of lookups were removed. | Both tests then failed on seeds 1 to 6, so they test what they claim. |
| `LeavingTest`, `WatchesTest` and `RetryPolicyTest` (`339b0709`) | By reading. | The rule changed on purpose. A watch may now move to either of the other two members, and must still leave its server as soon. |
| `RequirementChecksTest` (`8854ba98`) | By reading. | It makes the same assertions of the class that now draws the plot. |

| change | what was found |
| --- | --- |
| `818d0fd1`, another coordinator | **A move could be aborted for as long as it was retried.** With one member of the decider dead, the turn kept returning to a member that could not reach the voter, and never came to the client's own server, which could. `BrokenLinkTest` reproduces it, and `1fcf6c9d` fixes it. |
| `37bae104`, late steps, reminders and lookups | No wrong answer, lasting hold or unbounded table was found. After a partition of 4 to 5 s, a voter's hold now ends up to 1.0 s after the heal in the simulator, against 0.3 s before. A live voter that is very late now makes a move `unknown` at its timeout, where it was `aborted` after a second. |
| `bf8ba183`, watches | No defect was found. On the minority side of a roster of nine, the last of three watchers is told of the stall after 0.98 s of simulated time at most, against 0.40 s before. One-way partitions give the same. |
| `b84f8d5e`, probes | Both ends of a one-way link find it within 0.45 s, and a heal takes as long as before. **First contact is less reliable on a lossy link.** Of 1,000 contacts with a server that does not monitor back, 0, 13 and 64 wrongly suspected it at 10, 20 and 30% loss, against none before. That can cost a refusal, and was not changed. |
| `b2499af4`, the stretched gap | Samples of the round trip are capped, so the gap stays at or under 50 ms after a pause. A busy link over a long path pays it too, although no queue caused that round trip. |
| `1bc0d260`, placement by load | No defect was found. An old directory replays to the same rosters. An older build cannot read one with rates, as [its entry](../experiments/placement-by-load.md) says. |
| `15deff53`, `e59acbe4`, `53b16e9f`, `339b0709`, `3a618b98` and `e3d0d969` | No defect was found. The two changes to admission cancel out. |

The last three rows rest on reading alone.

## A review of the data path: the log, the links, routing and the event loop

It covers the commits after `f8ff506c`, up to `104a9aa7`, except those to the group layer and to a board's delivery.

| change | what was found |
| --- | --- |
| `478c345a`, checkpoints in pieces | **On a slow disk a large checkpoint never ended, and the log grew without limit.** Its pieces exhausted the log, which ended the attempt, and the next attempt did the same. In the simulator the log reached 17 times the size of the board. `LargeCheckpointTest` reproduces it, and `37110881` fixes it. No loss or corruption was found: `LogModelTest` passed 3,000 seeds with pieces, and folders of format 6 are still read. |
| The same commit | The serialised state of a board whose checkpoint is under way is not counted in the memory budget, and several can be under way at once. Each board holds one copy at most. This was not changed. |
| `43cd30c9` and `a946eceb`, reused buffers | No defect was found. Six fuzz targets, for the links, the log and routing, took 150,000 inputs each without a finding. |
| `44f1c104`, `97418483` and `5f2973ff` | No defect was found. A cached route to a replica that has since closed leads to a refusal. |
| `162531b6` and `4b03c122`, polling | No defect was found. Polling ends when the inputs do, and delayed events have a timer of their own. |

The last two rows rest on reading alone, and so does the hand-over of buffers between real threads.

| test | verdict |
| --- | --- |
| `981ed96c` and `22877a77` | Both only add conditions. |
| The tests that `43cd30c9`, `478c345a`, `e66aeb30` and `162531b6` changed | They follow new signatures, and make the same assertions. Those on the placement of threads and cores expect the new rules exactly. |
| `BatchingPolicyTest` (`d2dd1596`) | It loses only the two assertions on a method that was removed. |
| `DivergenceTest` | Since `f43b2a12`, one scenario failed on about half of the seeds, including the default one. It counted a follower's edits while the last was deferred. `3fa06eef` makes it apply that edit first, and gives it no more time. The reviewer wrote that change, so it needs a check by someone else. |

## A later review: the shorter path of an entry, and deferred delivery

It covers the commits after `f8ff506c`, up to `e0f349ce`, that change the group layer or the board, or remove the worker thread.

| change | what was found |
| --- | --- |
| `f43b2a12`, deferred delivery | **A diverged follower served the request that revealed its divergence.** The request applied the deferred edits and found the mismatch, but the status changed only in the next step. An `atLeast` read returned the wrong state, and a listing said `member`. Two scenarios in `DeferredDeliveryTest` reproduce it, and `c25ac22d` fixes it. |
| The same | **A follower went on deferring while a checkpoint was due,** and so missed the hashes that would have confirmed its state. `vouchingForCheckpointsCostsAnIdleBoardNothing` counted too many comparisons on 5 of 179 seeds. Since `52391872` such a follower applies at once, and the unchanged test fails on none of those seeds. |
| The same | No read, watch, history, resend, backup, multi-board step, survey or mirror was found to see an older state than it may. A corrupt sequencer is found up to 2 s later, as [the promises](../../testing/torture/promises.md) say. A failover must first apply the batches of the affected boards, and that cost was not measured on real servers under load. |
| `9a6b0c1e` and `22db02f9`, fewer visits | No early acknowledgement, lost step, stale flag or retained entry was found. This rests on reading, and on the random seeds. |
| `e3c5673c`, fewer acknowledgements | The review found no defect, and so missed the [slower failover](../experiments/fewer-visits.md) for which `31f4eac2` removed it. |

| test | verdict |
| --- | --- |
| `ThriftyOrderingTest`, `UnsentEntryTest` and `DivergenceTest` (`d96613e9`, `3fa06eef` and `8a9eecc2`) | Each now calls `deliverDeferred` before it inspects or corrupts a state. That applies only entries which the replica already holds as safe, and takes no simulated time, so they are as strict. In the failure behind `3fa06eef`, the trace shows that the member had forwarded the edit, and was not its sender. |
| `BackgroundApplyTest`, `WorkerThreadTest`, two assertions of `BatchingPolicyTest`, and `look-while-away` | They tested only the worker thread, and went out with it. |
| Planted bugs | Twelve that concern ordering, reads, state transfer or deferral were hunted again, and all were caught. Ten fell by seed 46, `give-unvouched-state` on seed 137, and `order-late-offer` only on seed 1,010. |

## Tests that changed with the fixes of the bugs, and had no second reader

They were judged at `9994a9a3`.

| test | how it was checked | verdict |
| --- | --- | --- |
| `RoutingTest.historyThatOneMemberLacksComesFromAnother` (`428b3c90`, `be7a42d0`) | With the forwarding after a 410 removed, it failed on each of six seeds. Unchanged, it passed on 20. With the former 100 edits it failed on two seeds of four, on which both other members had reached their logs' budget, and answered 410 themselves. | It is as strict, and halving the edits hid no bug. Its assertions are unchanged, and one of them shows that the request was forwarded. Its setup relied on an open bug: a copy of the history was not resumed after a restart. |
| `LargeCheckpointTest.theLogKeepsItsSizeAlthoughEachSyncHasManyEdits` (`75f2ee24`) | On 20 seeds the log reached 3.94 to 3.97 times the board. Without the pacing it reached over 8 times. | **It was too loose.** Its limit had been raised from four times the board to five after a failure, but [the guide](../../docs/operations.md#sizing) promises four. The limit is four again. The test's disk was changed at the same time, and its first form was never committed, so that change could not be judged. |
| The fixture `Machines` (`d8c9906d`) | By reading. | It gains aliases, renamed servers and a number of keepers. A scenario that uses none of them runs as before. Its network has a fixed delay and no random loss, which is milder than the simulated fleet's. |
| The assertions on `isWhole` in `SetAsideTest` and `SetAsideCopiesTest` (`5842702f`) | Each half of the reader's answer was removed in turn, and one test failed each time. | They only add conditions. The runs without damage demand that every copy is called whole, so a reader that never says so fails too. |
| The torture's HISTORY_END and PENDING_TRUE (`947a960d`) | By reading. A run of 420 s exercised them 4,712 and 89,330 times. | Both are sound, and no older rule changed. The load only gains a read and a request for history. PENDING_TRUE does not judge an edit that was rejected, nor a `pending` event. |

A later change, `f49b9388`, was judged by reading. `BackupRestoreTest` flipped a bit in the log's first edit, and demanded that `verify` name a damaged board. **That test was wrong:** a slow delivery now
[brings a checkpoint forward](../bugs/expensive-edits-freeze-servers.md), after which that record harms no board. The new test demands that every flip is found, that the file is left alone, and that some flip names a board.
It believes `verify` that the earlier flips are harmless, which nothing outside the log can check. That this caused the failure was inferred, and was not reproduced.

`d7a31285` raised a timeout in `SlowServerTest.itGetsTheEditsOfClientsThatStayConfirmed` from 1 s to 5 s after a failure. **That test was wrong:** 1 s was only the simulated client's default, and nothing promises it through a link with a tenth of
the capacity that it needs. On 60 seeds the edit took up to 1.0 s, and mostly under 0.3 s. The timeout is now 3 s, in which a majority must take edits again after a fault.

The planted bug `forget-without-trace` follows the split of the check that it disables (`ff5092b9`). It is still caught first on seed 125, and by the same checker.
`bench/undefended/no-admission.patch` only follows a renamed call (`4e2f2e5f`), and gives the same code as before.

## Tests that changed with the withdrawal of rosters and the copying of history

The tests were judged by reading, and the planted bugs were hunted again.

| test | verdict |
| --- | --- |
| `HistoryTest` (`49e59350`) | It is stricter. The former assertion remains, and before it the replica must refuse the page while it is copying. |
| `RoutingTest.historyThatOneMemberLacksComesFromAnother` (`6b3c7cce`) | Its assertions are unchanged, and one shows that the request was forwarded. The old setup relied on the bug. `HistoryCopyTest` now covers a member that is still copying. |
| `QuorumLossRecoveryTest` (`33f7cf9a`) | The behaviour rightly changed, and the assertions did not. The former scenario is back as a test of its own, which demands that the board goes on with no second rescue. |
| `RosterChangeTest` (`7f76f258`) | It reaches the same state by a second proposal, and asserts the same. Another test covers the first proposal. |
| The planted bugs `second-change-early` and `forget-without-trace` | Both were rewritten, and are still caught by the same checks, on seeds 42 and 271. |

`HostileClientsTest` (`7611452b`) was judged by reading too. It now sends a watch again if the server refused it for having waited past its timeout, which a starved server must do.
The server must still hold all 15,000 watches at once, and no other refusal passes. **It is looser in one way:** it would not notice that refusal if it were false, and a watch that was sent again may get the edit in its snapshot.
Both gaps have since been closed, as the next section says.

## The last changes to tests and to the simulator

A second reader judged these. The corrections in bold are that reader's own, and nobody else has checked them.

| change | verdict |
| --- | --- |
| `d0828489`, replaced machines | By reading, the checker was wrong in both cases: it did not know a former machine's clock, and took that machine's status for its successor's. Former machines have no clients, so no answer escapes the check. |
| `a816ee3f`, the counting of disks | The simulator injects fewer faults after a first process has woken, and its checks of order and durability are unchanged. The wait that it now avoids is the system's, and is a known issue. Its sentence in ARCHITECTURE.md counted every waking first process as a lost disk, which would have put two of them outside every promise about content. **It now concerns only progress,** and the one unsafe case that it covered is [an open bug](../bugs/replaced-servers-and-an-old-disk.md). |
| Old disks in `Replacements` | The simulator could exceed the assumption. An image from before a replacement makes the successor a copy, and the frozen machine could still wake together with others. A scenario of that kind forks a board, and 1 of 600 seeds woke several machines after such an old disk. **Such a machine now wakes alone, as the one old disk.** |
| `5705a81c`, `RecoveryCheck` | It asked a server that was down, which throws. It now waits for that server within the same minute, and so is as strict. |
| `f45257c5`, `MistakenLoss` | The check was wrong on seed 25105308, where a server that knew of no other was told to rebuild the directory. But the change also spared every other board, and relays that only the links know. **It now spares only the directory, and only if neither the mirror nor a session shows a relay.** |
| `f9192bb1`, `NamesakeTest` | Only the setup changed. Without the fix that it guards, the test still fails. |
| `ebe8ed9c`, `StuckServiceTest` | By reading, no limit or assertion changed, and the tests are not about a JVM's first request. |
| `fee0af45`, `BerthPlanTest` | It was looser: the work had twenty tries and its baseline two or five, and the former code's best run missed the limit by only a quarter. **The two are now measured in turn, five times each, under the first limits.** The count of collisions is as strict as the timing that it replaced, since the former hash gives one value. |
| `9515be42`, `SurvivorsTailTest` | The old setup relied on the bug, and is kept as a test that nothing is held. The new one asserts the same, and fails if a part is held again with its old version. |
| `8655c75e`, `PartlyLostMoveTest` | It is stricter by one field. |
| `Machines` (`b9dec0f6`, `be7a1caf`, `7aaecf12` and `d70ee649`) | By reading, it gains namesakes, frozen machines, host names and a wall clock that runs, and no limit changed. Of the three setups that `b9dec0f6` changed, one is back, and two now reach the same state by a restart, because a server no longer joins in the former way. |
| `2c68ac1f`, `ForgedLogTarget` | By reading, the seeds lose only files of zeros, and the check is unchanged. |
| `cb03dcc0`, the sign-in page | By reading, a list of one text demands exactly one heading with that text, as before. |
| `7611452b`, `HostileClientsTest` | It was looser. **A refusal now passes only if 5 s have really gone by, and every watch has its snapshot before the edit.** A planted false refusal of one watch fails it. |

## Tests that changed with the testers' finds

Each was judged by someone who had not written the change, by reading unless the verdict says otherwise.

| change | verdict |
| --- | --- |
| `0da59d8e`, `BerthPlanTest` and `HostileClientsTest` | The first is about as strict as its original. The second is stricter on refusals, and still holds 15,000 watchers, but sends them in batches of 100, which is a lighter burst. |
| `e9d45537`, `MistakenLoss` and `Replacements` | The first is stricter than its predecessor. The second is justified by the assumption of one old disk, but takes any old disk for a possible copy, which spares slightly too much. |
| `118c6393`, the simulated operator | The old test was not wrong, and the new one was weaker. **The change was undone.** |
| `cbdb2844` and `da171091`, rival sides | As strict as before. The new check of moves is weak, since it excuses runs with several partings, and demands nothing of a side that nobody contests. |
| The fixtures and markers of `59e273c3` and `c759c599` | No assertion, limit or seed changed, and the three tests whose markers went fail with their fixes undone. |
| `quay.test.ts`, `planOps`, `ModelCluster` and `ScriptedEnvironment` | None is looser. A fifth of the generated edits now carry a guard, which thins the other cases a little. |
| `WatchTest` (`f6d84525`) | The old one let a lagging replica pass a barrier, which was wrong. The assertion is unchanged. |
| `SoleSurvivorTest` (`3cacfc25`) and `Format6Test` (`1ca23e21`) | Both are stricter. |
| `RivalEdits` (`ee2f8d13`) | The old check was wrong. The new one is slightly looser than it need be, since one board that was written off excuses every move of a run. Over 3,000 seeds that excused 6 of 149 checks, none of which hid a half move between two forced boards. |
| `quay.test.ts` (`f4e29e97`) and `undo.test.ts` (`b5488537`) | Both are stricter on safety. An undo in an array of 300 KB, which had to be confirmed, must now be refused. That is a recorded cost. |
| `RecoveryCheck` (`c1409394`) | The old check took a server for removed only if `status` omitted it, which `3cacfc25` rightly changed. The new one is as strict. In all eight seeds that had failed, the unready server had been removed. |
| `LargeCheckpointTest` and `SmallHeapTest` (`c748bfd6`) | Their limits are tighter, so that they fail without their fixes. They pass on seeds 1 to 4 with room to spare. |

## Tests that changed with disk format 10

| change | verdict |
| --- | --- |
| `PartlyLostMoveTest` (`10274fc3`) and `ExactlyOnce` (`b9c8c31e`) | The first is as strict, and fails on the commit before. The second is stricter. |
| `GuardTest`, `FullDiskReserveTest`, `RestoreOntoSmallHeapsTest`, `CatchUpOnAFullDiskTest` and `RestoreTest` (`9865ed99` to `c90b79fb`) | All are as strict. Three lost only their marks as expected failures. The restore is interrupted one request later, since it makes one more. |
| `FailingSeedsTest`, removed in `683efc1b` | Both of its seeds pass, and the scenarios in its place assert the outcome directly. |
| `TiedBoardsTest` and `PartitionTest` (`f3de83f6`) | The old setups were wrong, and the assertions are unchanged. |
| `IdleSurvivors` (`85c19f65`) | **It was weaker,** since half of its runs no longer demand the working side's edits. `SwarmTest` now runs twice as many of them. |
| `TiedBoardsTest` (`df3736d6`) | **It is weaker.** It accepts the loss of the working side's edit if the hold was released first, so a seed may not reach the case in its name. It still demands a whole move. The sides now meet at three moments, and at one of them the hold and the edit must be kept. |
| `ReplacedServerTest`, `GroupMessageTest` and `skip-recheck.patch` (`5c3b70d8`) | As strict, except that the scenarios of the remaining waits moved from a board to the directory. |
| An outside checker's rule for a failed disk | The old rule was wrong: it demanded a stop although the server had nothing to write. The new one counts from the first failed write or sync, and is as strict. |
| `LogModelTest` (`1c459e4c`) | The old model was wrong. The new one allows one more case, for a ledger whose copy met damage, and is otherwise stricter. |
| `BalancingTest` (`bb5d03da`) and `ContestTest` (`0a6178dc`) | Both are as strict, and the second still fails without its fix. The reader did not see the old ones fail on seeds 0 to 9. They had failed on seeds 114 and 127, and on about 3% of seeds. |
| `HttpApiTest.largeAnswersThatNobodyReadsCostBoundedMemory` | The old test was wrong: on a starved core the server rightly closed the first idlers before the last had asked, and refused none. A first replacement (`5c580fa2`) failed in the same way under more load. The test now has its old limits again, and answers all requests in one turn, as the reader proposed. It passes even if answers that wait in a socket are not charged. `GatewayMemoryTest.httpAnswersThatNobodyReadsStayChargedSoThatLaterOnesAreRefused` now fails then. |
| `accessibility.spec.ts` and `axe.ts` (`b7eca1bb`) | Stricter. A placeholder that was held at 0.1, 0.299, 0.301 and 1 s of its animation had enough contrast each time. |

## Tests that changed with disk format 11

The reader was a model that had written none of these changes. It read the changes since `b7cd8d86` to existing tests, checkers and simulated operators, and ran the changed scenarios on seeds 11 to 14. No second reader has checked its own changes.

| change | verdict |
| --- | --- |
| `RepeatedLossTest`, `TiedBoardsTest`, `UneditedSurvivorTest`, `RivalSidesTest`, and `FreezingTest` in place of `ContestTest` | The stories are kept. They now name exactly the edits that go on, and demand every other one in a kept copy. |
| `SoleSurvivorTest` | **It was weaker,** since a shared base class had raised its waits from 20 to 30 s. They are 20 s again, and one story waits for the directory that it needs to work. A former survivor's return is checked as before through every other server, which must now confirm an edit too. Two removed survivors whose directory works now fence the fleet until `server adopt`, as the design has it. |
| `OldMandateTest`, removed | Its story is in `RepeatedLossTest`, and its old format in `OldLossesTest`, on real folders. |
| `UnderWayAtTheCutTest` | **One case was wrong,** and failed on seeds 12 and 14. It compared two runs, in one of which a restart could abort an unconfirmed resend. Two cases replace it. Another case passed whether or not its resend was confirmed, and now demands that. |
| `WatchTest` | **It hid a bug.** An expected failure had become a test that stayed under the bound of 8 MiB, while a long catch-up skipped edits that the history had. [That is fixed](../decisions/history.md). |
| `HonestErrors` | **It was looser than it need be,** since even a refused `accept-loss` excused an error. Only an issued era does now. |
| `RivalEdits`, and the removal of `IdleSurvivors` | **It looked at confirmed numbers only,** which a survivor's last edits seldom have. It now looks in the history too, and checks a former survivor's return before any command. [Planted bugs](../decisions/planted-bugs.md#results-for-recovery) show that it can fail. |
| `RecoveringOperator` and `MajorityLossFault` | They use only documented commands. The first ends any stall with `accept-loss`, so a needless stall would pass if it cost no demanded edit. |
| `ExactlyOnce`, `ReferenceHistory`, `GaplessWatches` and the torture's `AppendHistory` | They allow a second number only for a renumbered or lost edit, and still compare each answer with the order. |
| `ReplacedServerTest`, `DirectoryLossTest`, `WhichClusterTest`, `SurvivorsTailTest` and `RosterChangeTest` | As strict as the new rules allow. Two mistaken foundings are prevented only on pinned servers, and a board on servers that nobody named is still denied until they return. |
| `FlippedBitTest` and `JsonAppTest` | Their expected failures pass only for an app that checks itself, and for a reader that asks for the SHA-256. |
| `BoardMemoryTest`, `ReplacedFolderTest`, `DirectoryTest`, `GoldenBytesTest` and the web tests | As strict or stricter. `GoldenBytesTest` excuses one upgrade with a full stop. |
| `ForgettingTest`, `GrownGroupTest`, `OldSoleSeedTest`, `StarvedGatewayTest` and `PipelinedTimeoutTest` | Each expected failure became a bound on the same harm, which remains. |
| `DirectoryLossTest` and `NumbersAfterARecoveryTest`, staged again once a recovered directory grew at once | The assertions are unchanged. In two stories the first recovered directory now has three members when it is lost, instead of one. |
| `HonestErrors` (an edit is as old as its name), `OpenApiRoutesTest` and `AppCheckTest` | The first two were wrong, and are otherwise as strict. The test kit no longer finds a self-check that checks nothing. |

The reader made two more changes after failures of random seeds. On seed 324 the operator looked for late servers before its last command had taken effect, and now waits for that.
On seed 234 [a move under a used name was `expired`](../bugs/different-edit-under-a-used-name.md), without effect. The checkers allow that only if its decider has had a loss and the other edit involves one of its voters.

Three last changes are as strict as before. `InstalledRosters` excuses one more roster only on a disk that was spoiled after that era was issued. `AcceptedLossTest` expects the new stall of a watcher, and `colleagues-fields.spec.ts` still gets its rejection, now by delaying the edit.
That allowance was removed again once the product was fixed: the decider now asks by fingerprint.

### The last changes

A further model, which had written none of them, read these. No second reader has checked its two additions, which only add assertions.

| change | verdict |
| --- | --- |
| `KeptCopyTest` on real servers (`c04f6f6f`) | The old test was wrong, since a slow edit can cause a checkpoint. **The new one is weaker on such a run,** where it may compare an empty history. It now also demands 410 for what the copy says that it lacks. The simulator's test of the same name still demands whole histories from 0. |
| `DiskAssumption` (`29e9ef4b`) | No check has changed. The simulator no longer spoils a disk that an issued era depends on, which the assumption about disks never allowed. |
| `SupplantedLogs` (`bef353f8`) | As strict. The command names one board, so the `vouch` is true, and the wait must still end in the same time. |
| `RecoveringOperator` (`5e2ed085`) | As strict. It chooses its server by what `status` says, and must still bring about one working fleet. |
| The backlog cases of `WatchTest` (`e8eef723`) | Stricter, except that **no case checked an edit after the snapshot any more.** One does again. |

It also read the changes for [a sole seed's old disk](../decisions/sole-seed-skips-group-numbers.md), and found that a replaced process could run on, which is fixed.
Four real servers were founded on one seed by `b7cd8d86`, upgraded, restarted and wiped under load, with the directory grown once before the upgrade and once after it. Each run kept all of its 6,100 or so confirmed edits.

## Tests that changed with lanes and the archive

The reader was a model that had written none of these changes. It read the changes since `4608ac68` to existing tests, checkers and simulated operators, and the last few before that. No second reader has checked its own three changes.

| change | verdict |
| --- | --- |
| `HistoryCopyTest.aCopyWaitsForADiskThatIsSlowerThanItsLink` (`f4b6cf4e`) | **It could no longer fail.** Its limit had become 20 MiB, while a rebuilt replica had only 12 MB left to copy. A wiped replica now copies 97 MB. Its backlog is 17 MB with the copier's wait, and all 97 MB without it. |
| `RecoveryCheck` (`260b9304`) | **It was weaker,** since one lane that was gone excused the unacknowledged bytes of every link. Only the bytes that wait for such a lane are excused now. 401 seeds passed. |
| The scenarios of three-round moves (`7224b45f`, `bd6291ea`) | Their faults strike at the decision, so the voter still hears no commit, and the assertions are the same. **One case of `PartlyLostMoveTest` had been left out,** so its voter could have logged the commit before it crashed. |
| `LargeCheckpointTest` (`cb0cbb78`) | As strict. A checkpoint lasts for 23 edits, and for 40 without the fix that the test guards. The limit is 30. |
| `UnderWayAtTheCutTest` (`b6eea9f6`) | The old set-up was wrong, and failed on 2 of 12 seeds at `4608ac68` too. The assertion still names the reason for the abort. |
| `MajorityViews` (`260b9304`) | As strict. The reader first thought that dropping a gone lane excused a shrinking by several servers, but another rule of the checker forbids such a step. |
| `SupplantedLogs` (`0eeb5201`, `304624a9`, `1e801fb9`) | Its demands are the same. It now waits up to 10 s for each stalled group, so a seed with a supplanted log has that much longer to recover. |
| `RecoveringOperator` and `DirectoryLoss` | They use only documented commands, and must still bring about one working fleet. |
| `ReferenceHistory` (`197ec977`), `TrueHolds` (`751888f6`) and `HonestErrors` (`8d181c63`) | Each allows one narrow case: a part that was held across a loss, or an edit under a used name. |
| The other history tests, and the removal of `IndexHorizonTest` | What they dropped tested the history in the log, which is gone. Nothing bounds the log's index any more, which matters only for the first start on a long log of an earlier release. |
| `BurstLimiterTest`, `FileDiskTest`, `KeptCopyTest` and the tests of disk format 9 | As strict or stricter. |
| `RivalEdits` (`36276e3e`) and `MistakenLoss` (`b561fdde`) | Both were wrong. The first excuses only an `expired` probe with a wildly slow time, and its second probe must be confirmed. The second took a server's own lane for another server. |
| `InheritedProofTest` (`61d98d6c`) | The `vouch` of its old story is now refused, which the new case demands. |
| The torture's `AcceptLoss`, and its episodes that reboot | As strict. The lost servers are dead during the command, so only a recovery can give the board a majority. The episode with `vouch` now also demands that a plain restart needs none. |

It also read the changes that shorten an edit's path, and the static fields that lanes share, and found no wrong answer. Nothing tested that each lane loads its own copy of a user's app, which `AppJarsTest` now does.
The two example programs of `b7cd8d86` pass their tests unchanged.
