# Simulating multi-board edits

**Decision:** The simulator checks multi-board edits by observing the application's holds, applications and releases,
not by parsing the protocol's messages. Half of the random runs include such edits. **Commit:** `a10c3a9`. **Status:**
partly superseded by [witnesses](witnesses.md): it replaced the two fixes here for replicas whose states differ.

## The problem

The simulator recognised an edit by a tag in the message that applied it. That does not work for a multi-board edit.
Each board first holds its part, and applies it when a commit message arrives. The commit carries no tag, and one commit
may release the parts of several edits.

## Choices

**Watch the application, not the messages.** `ObservedApp` wraps the berth plan and sees each hold,
application and release. Parsing the board's messages would have shared the core's formats, and its
idea of whose turn it is.

**Holds have no `seq`,** so `TrueHolds` accepts an answer that was true at any moment of the `seq`
that it names. `held` must collide with one of those holds in a model of its own, `EditFootprint`.
`aborted` is checked only loosely: never for one board, and never in a fleet at rest.

**Odd seeds have no moves,** so that they stay as dense with other faults. Even ones have 2 to 8 boards,
mostly on different servers, and `MultiBoardStepFault` strikes just after a step of a move.

**A partition's rule had to be split.** A side that has none of an edit's majorities must refuse it,
as before. A side that has only some may already have asked a board, and so may also reject it. At
first that rule let any `unknown` pass. From 2 s on it now needs a timeout of under 2 s that ran out, or
an edit that expired meanwhile; and the resends of an edit that is newer than the cut are judged too.

## What it found

No half move, cycle or doubled edit. In multi-board edits:

- **`invalid` with an effect** (15 of the first 9,259 seeds). An edit expired while its boards were
  being asked, and no vote had come back. It was called `invalid`, though a board held its part.
- **A hold that never ended for a watcher** (1 of 12,000). The last tick of the vigil came while the
  replica could not answer.
- **A reader that gave up blocked moves for over a second.** No checker minded; the count of
  abandoned fences showed it. Its steps had the reader's own deadline, so nobody was left to hear a
  vote and take the fence down. The count fell from about 7.8 a seed to 3.8. A reader whose server
  dies still holds its boards' moves up for that long.

And in the audit of replicas' states, each in 1 of 30,000 seeds:

- **A member that disagreed with a tampered one, and lagged, took that one's snapshot.** Two of four
  were then wrong, and no majority was left. A member in a dispute now asks for entries. One that
  has seen no mismatch could still copy a wrong state; [witnesses.md](witnesses.md) tells how that
  was closed, and what has replaced the next remedy.
- **A dispute outlasted the log.** The member that could settle it was paused for minutes, the
  others let their old entries go, and none could give a snapshot while in doubt. They then declined
  to checkpoint while the disk had room, at the price of pinning the server's segments.

Seeds 1 to 20,000 then passed, in 203 s on 9 threads of a busy machine, and reached:

| path | times | share of all seeds |
| --- | ---: | ---: |
| a read waited for a hold | 495,976 | 47.0% |
| a vote was repeated | 191,561 | 41.3% |
| a resend resumed a commit | 68,981 | 36.1% |
| a fence was abandoned | 83,693 | 35.3% |
| a reminder dropped a hold | 51,068 | 33.7% |
| a hold came from a snapshot | 342,232 | 24.7% |
| a reminder learned of a commit | 8,312 | 15.5% |
| a replica was in doubt | 2,427 | 3.5% |
