# Five bugs in multi-board edits that a code review found

**Decision:** We reviewed the multi-board code against its design after the model and the random tests had passed, and
fixed the five bugs that the review found. **Commit:** `be7a80a`. **Status:** still holds.
[apps-that-throw](../decisions/apps-that-throw.md) later changed what happens to a part that an application cannot apply, and
[sick-groups](../decisions/sick-groups.md) moved the copies for a multi-board read outside routing's memory budget.

The [Spin model](../decisions/multi-board-model.md) of multi-board edits found no error, and the simulator's random runs passed.
Reading the code against the design then found five bugs. Each was first reproduced by a scenario test that failed.

**Half a move, from a fast clock** (`StateMachineTest`). "A release pins the outcome" was true of finished
outcomes only. A resend without `at`, stamped an hour ahead, could have its vote released while the first
attempt's commitment was still open. That pinned nothing, so twenty minutes later the outcome was gone,
and the resend's `Decide`, if it had lain in a queue, committed with a vote whose hold no longer existed.
An open commitment now takes the latest `at` of any attempt that it answers. Telling the voter to wait
instead would have spread one board's doubt to another.

**A cut of large boards was refused** (`LargeCutTest`). Both copies leave one server at one moment. The
first, at over 4 MiB, filled the lane; the second was dropped as overload; and a fence gives its copy only
once, so no other member could step in. A retry meets the same. These copies now have a bound of their own,
128 MiB a server, which is one cut of the largest boards. At the time, while they were queued, that server's feeds and
forwarded reads could find no room.

**A hold lasted as long as one server was cut off** (`InDoubtTest`). Only the voter's sequencer reminded the
decider. If it alone could not reach the decider's servers it kept its token, and the board stayed in doubt
though a majority could have asked. After two seconds every member now reminds.

**Claims were bounded in number but not in size** (`StateMachineTest`). 8,192 parts of 256 KiB are 2 GiB, in every
snapshot and in every read's `pending`; 200 made a snapshot of 52 MB. A board now votes no beyond 16 MiB.

**An application could stop every restart** (`StateMachineTest`). One that threw half way through an edit could
break a hold. Replicas that were running went on, but each that restored the snapshot failed an invariant,
and took the server's other boards with it. Now it logs an error, and tries the part when its turn comes.

## Left as it is

- Two edits that share two *voters* can each take one hold, and both be told `held`. Both may retry. Of two
  moves between two boards, one always wins.
- A cut shows each multi-board edit whole or not at all, but copies its boards at different moments. It may
  show a single-board edit and lack an earlier one on another board.
