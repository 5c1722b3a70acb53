# A stranger reads the manual

**The reader could run a cluster and explain the flush, but named the right class for only two of six changes.** It was a model that had not seen the project. It read the pages for newcomers and developers at `3c4678c0`, wrote its answers down, and only then opened the code.

## A cluster and the flush

`./tessera dev` was up after 131 s on four cores of a busy machine, including the build. The README's five requests gave the answers that it promises. The page was not opened, and no server was installed from a release.

Its account of the flush agrees with the code: an edit is confirmed once a majority has it, so a survivor may lack it when the sequencer dies. If the survivors went on from their own logs, they would differ, or erase a confirmed edit. So they stop acknowledging, report, and fetch up to the furthest report before the new view. Majorities overlap, so that covers every confirmed edit.

## Where a change belongs

| Change | Its answer | The code | Verdict |
| --- | --- | --- | --- |
| A limit on an edit's size | A guess: the gateway's parser, or `EditHandler` | `ClientRequest.MAX_BYTES`, and both client libraries | Wrong. No page named it. |
| When a peer is suspected | `FailureDetector` | `HeartbeatMonitor` | Wrong. The architecture named only the former, and said that timeouts are in the classes that it names. |
| A field in a log record | `LogEntry` or `BoardMessage`, behind a format | Those, or `LogFrame` for the shared log | Right, except for the frame. |
| The choice of a stand-in | `StandInPlanner` | That decides when, and whom to replace. `RosterBuilder` chooses the server. | Half right. |
| An operation of the berth plan | The module, and a new format, but no class | `Op`, `Parser`, `Draft`, `EditFootprint`, and the TypeScript model | No answer. The page on formats had no row for an app either. |
| The quorum after a restart | `QuorumRule`, after the model | The same | Right. |

The architecture now has [a table of these](../../ARCHITECTURE.md#where-a-change-belongs), and the two misleading sentences are mended. That table was written from the answers, so it proves nothing about other changes.

## A second stranger

Another model read the manual at `866714a6`, and wrote down its answers before it opened the code. It ran nothing. It explained the flush rightly, but **named the right class for only three of eight other changes**, none of which was in that table.

| Change | Its answer | The code |
| --- | --- | --- |
| When the token moves | `TokenPolicy` | Right, though `SequencerBalancer` decides for a busy group. |
| Which member gets a forwarded edit first | `RequestForwarder`, a guess | Right |
| How a repeated edit is recognized | `DedupTable` | Right |
| When segments are freed | `CheckpointInterval` | `SegmentReclaimer` and `LogLength`. "Checkpoints free old segments" misled it. |
| How the boards of a move vote | `CommitCoordinator` | `TimestampQueue`, which the page named only for applying. The coordinator collects the votes. |
| When a datagram is sent again | Only the package | `LossDetector` |
| A new HTTP route | Only the package | `HttpRoutes`, `RequestKind` and `openapi.json` |
| When the Java client leaves a server | Only the module | `ServerLink` and `ServerHealth` |

It had seen the names `LossDetector` and `SegmentReclaimer` outside the manual, and did not count them. The architecture now names all these classes. It also no longer says that a busy token always goes to the least loaded member, or that a voter is in doubt after 2 s even under load. Nobody has tried the mended page.

## The manual's length

The reader cut it from 43,500 words to 39,900, and so missed the aim of 35,000. Over 1,700 words came from the changelog, whose steps for old releases are now merged, and lack the small changes that the other pages describe. The rest was said twice.
What remains is mostly one limit, rule or step in each sentence, so a further eighth would have cost facts.

## A second reading of tests

The same reader checked the tests that were changed or deleted since `7e778559`.

| Test | As strict as before? |
| --- | --- |
| `CatchUpLimiterTest` | Yes. The lower bound rose from 700 to 1,700. The upper one followed a limit that was removed on purpose, and is now that of 64 permits. |
| `StolenTimeMonitorTest` | No. It had shown that losing a fifth of the time makes no server slow. That judgement moved to `SlownessDetector`, whose threshold and comparison with the neighbours had no test. `FailureDetectorTest` now has one for each. Until format 13 is finalized, neighbours report no figures, so a server sheds its work at 12%, where `7e778559` did at 30%. |
| `FailureDetectorTest` | Yes, for the new rule. Its wait grew from 4 to 11 s because a starved server now stays slow for 10 s, and not 3. |
| `OpenAppIssuesTest`, `ForgedHashTest` | Their three expected failures became tests that assert the limit: `UndeclaredVersionsTest`, `FlippedBitTest`, and `ForgedHashTest` on real servers. **None of the three was fixed.** They are [assumptions](../../docs/promises.md#assumptions) now, and the first has a guard in `accept-loss`. |
| `DeferredSealTest` | It went with the live upgrade from format 11. `SetAsideTest` covers a deletion in today's formats. |
| `RedoneEditsTest` | It went with the redoing of lost edits. `NothingIsRedoneTest` asserts the opposite, and has the scenarios of both its expected failures. |

Later changes were read as they landed. Those of `BackupRestoreTest`, `EraIdsTest`, `StandInTest` and the simulator's `HonestErrors`, `RivalEdits` and `AdoptionCheck` are as strict, or mend a false alarm.
`VouchTest` had moved to the server's command, which now repeats a `vouch`. The library's single call still has the bug, so the earlier form is back as `soDoesOneThatIsNotRepeated`.

Two new expected failures were checked. `VouchTest.itDoesSoEvenIfItsPeersAreChangingViews` showed an old bug: copied into `7e778559`, it fails in the same way on seeds 1 to 4.
That of `UsersAppBackupTest` was judged by reading. It is the rest of an old bug, since the release could lose such an app's state even without a backup.
