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

## Changes to the protocols

| commit | verdict |
| --- | --- |
| `7b527dfe`, admission | **It had two defects, which are fixed.** Each idle board may start one edit, so one subject's 200 stalled boards with large edits filled the window, and everyone else's boards took one edit at a time. And a board that had once found the window full waited for its own open edit, even a slow multi-board one, after the window had emptied. |
| `d6741516`, reading WebSockets | No defect was found. Memory stays bounded, but a client that ignores refusals now costs the gateway's processor time. |
| `67dbf052`, a mirror in pieces | No defect was found. The random simulation never fills one piece, so it was run with pieces of 400 bytes, and seeds 7100001 to 7101200 passed. Old checkpoints still read. An older build cannot read one in pieces, which is allowed only because no release has been named. |
| `e9ca78ff`, waiting for a spare | No defect was found. A flushing replica with a full disk no longer fetches from servers outside the view, but it could not log edits anyway. |
| `603255b3` and `2a5a43b0`, greetings | **They widen a known weakness, which is not fixed.** In a trial, 100 empty servers greeted five seeds. Four were behind and ignored most greetings, and the fifth belonged to another cluster with the same secret. Many of the servers accepted that one. A stray seed normally stops itself, so this needs a wrong address in `--seeds`. Requiring a majority of the seeds would undo [the bounded cold start](cold-start.md). |
| `739c7baf`, the last resort | No defect was found. |
| `62f25750`, reserving a server | No defect was found. It affects only where tokens go. |

## What the torture runs found

[The first run](../docs/torture.md#the-latest-run) at `2a5a43b0` broke two checks. In both cases a server was refusing edits because its peers had complained that it lagged.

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
- **ANSWER_TIME.** In a surge, two servers on the busy machine answered four requests 0.26 to 0.41 s after their timeouts. [That is not solved](admission.md#not-solved-late-answers-from-a-starved-server).
