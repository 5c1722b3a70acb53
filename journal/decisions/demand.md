# After a failure, boards with waiting clients change views first

Idle boards [no longer become urgent together](quick-restarts.md#many-idle-boards).

**Decision:** When one failure starts thousands of view changes, the boards that a client is waiting for get high
priority (called *pressed* here). The others get a small share of each event-loop iteration. **Commit:** `be9f2b5`, then
`a283326`. **Status:** still holds.

**The problem.** With 20,000 boards on real processes, edits waited 1.3 s when a server was paused, and 3 to 4 s when
one was unhealthy. They did not in the simulator, where computation takes no time. We traced the attempts of each slow
edit in the client, and each long event-loop iteration (*turn*) of the protocol thread, on nine processes at 3,000 to
5,000 edits/s. The machine was busy with other work, often two to five times its capacity, so the trace shows causes,
but its latencies cannot be compared with any others.

| found | change |
| --- | --- |
| A stalled disk holds no edit up, since the others make the majority. Yet in the second of its verdict the *median* edit, on any board, waited 113 ms and the slowest 725. One verdict queues 5,000 replicas on each server, and an edit's replica waited its turn behind them, once for every step of the view change. | A replica that somebody waits for is *pressed* (`StepPriority`), and says so in its standing. Its steps go first, and the others get 33 a turn (`StepScheduler`). |
| A neighbour's news changes five or six times in one pause: late, suspected, alive, slow, no longer slow, steady. Each woke all 5,000. | Settled followers sleep through news of pace alone. |
| Silence took 375 ms to notice, though a busy server's beats come every 50. | After half a second of punctual beats, 200 ms of silence is enough. Loss or a stumble ends the streak, and with it the haste. |
| A client whose edit ended as `unknown` on a mute server was as likely to send it there again as to its other connection. | `unknown` counts against a connection, as `refused` did. |
| The worst seconds of a kill came 15 s after it, when the dead server was dropped from 7,600 views: 1.4 s, against 0.7 when it died. A restart under load can take that long, and then the work is wasted too. | Those view changes go at leisure, and 160 a second from each sequencer in place of 800. |
| Two members that missed the sequencer a moment apart both proposed: 2,385 proposals for about 2,200 boards, and 2,636 once news lingered. | One waits for a better placed member that is still content; and turns are 400 ms apart where nobody waits. |

An idle board's view change becomes pressed after 900 ms, since at 1.2 s its members would call themselves stalled.

## Where it stands

One run each, with 20,000 small boards and 600 connections, on 18 cores that other work kept between once and three
times over. The first row is at 5,000 edits/s and the second at 3,000, so they show little more than that nothing broke.

| longest wait, ms | `pause` | `mute` | `deaf` | `stalled-disk` |
| --- | --- | --- | --- | --- |
| before | 1,483 | 1,130 | | 725 |
| after | 578 | 553 | 696 | 668 |

## A start

A restart with 10,000 replicas took 5.4 s of its main thread before the first turn. In a profile of part of one, four fifths
was replaying the logs of boards too quiet to have a checkpoint, most of that in the application, and a sixth was the
directory's mirror. Clients are refused meanwhile and peers hold it dead, so nobody waits; we left it.

Its first turns then took up to 160 ms of processor, and 800 ms on that machine. Every neighbour sends a standing for
each board at once, a turn that follows a long one reads up to 16,384 datagrams, and the cipher, which led the samples,
is not compiled yet. Its neighbours suspected it twice. A server that is absent from many groups now calls itself slow
(`RejoinTracker`), and gets neither tokens nor forwarded work. After that each giver sends it 40 tokens a second, so that
its clients meet cold code gradually. Both are reasoned, and not yet measured on real processes.

## Wrong guesses

- We expected the failover to throw away the compiled code of the steady path. One server's log showed a dozen methods
  lost, and only one of them on every edit's path. The compiler's cost is new code: it took 40% of all samples in
  those two seconds, more than the protocol's thread.
- Our first version asked each replica, at the verdict, whether it was pressed. That walk took 10 ms a verdict, and
  47 ms on a server that had lost all eight neighbours. Each now notes the answer after its step.

## A standstill that the new timing found

In one seed of 739 a coordinator had delivered two entries whose record a flipped bit had spoilt. Its one fellow
member needed them to flush, and it could give no snapshot, with nobody to vouch for one. The third server held both
entries, but had never heard that they were safe. A donor that cannot give now says how far it has delivered, and a
flush that fails asks those outside the view. The model already lets any member fetch what is safe at any time.
