# Why a deleted board's name is never reused

**Decision:** The name of a deleted board can never be used again. Three schemes that allowed reuse each left a way to
apply an edit twice or to give a client a wrong copy. **Commit:** `4407a4a`. **Status:** still holds. The sections
before the last describe mechanisms that were removed.

**The problem.** Clients and other boards identify a board only by its name. If a board is deleted and a new one is
created under that name, a late message or a resent edit for the old board can reach the new one. The first design
(`Legacy`) gave the new board the old one's logical clock, and a *floor*: a minimum for an edit's timestamp `at`, set
above that of the last multi-board edit that the old board had decided. A review found that this was not enough
(`SuccessorTest`):

- An edit without `at` is stamped anew, passes the floor, and is applied twice on its other boards. An edit of one
  board was not covered at all.
- A sealed decider still answered `aborted`, which is final, after its legacy was taken. Its successor could commit it.
- A reminder that an old mirror sent to the sealed group was answered "release", though the successor had asked for
  that hold and might commit. And a successor could be given the very vote that its predecessor was releasing. Either
  leaves half a move.
- One edit stamped by a clock a year ahead would have expired the successor's moves for a year.
- Graves were dropped by group number, so with a full table an old board's went at once.

**Options.** Keeping the name free for five minutes is safe, but deleting and remaking a board is what one does while
trying things out. Having voters remember outcomes costs every move, and leaves single boards out. The whole table
of outcomes can be millions of entries, and its `seq`s would mislead.

**Chosen at first.** The legacy had each client's highest `n`, which the successor took as settled. That needed no clock. It
had to fit a message, so beyond about 600 clients the floor took its place, which stopped only multi-board edits with `at`. A
sealed board gave no new outcome. Asks and reminders named the decider's group.

**Then closed further.** Two ways to a wrong answer remained, which the swarm avoids.

- Beyond 600 clients a resend could apply again. Such a name then rested for ten minutes, twice the resend window
  (`RestingNames`), and its floor stopped edits of one board too. The directory has no clock, so the server that asked
  counted on its monotonic one, and named the group that it had outwaited. The price: after a fast clock, such a
  successor expired every edit until that time came.
- A `seq` does not say which board of a name it counts. A generation would, in every snapshot, read, watch and history
  request and in both libraries, but would protect no client that ignores it. So a deleted name was retired, and
  reuse needed a flag. That protected every client, and a late `PUT` no longer brought a deleted board back.

## In the end, never

With `reuse`, an old `seq` was still taken for one of the new board. A name was also forgotten after 65,536 later
deletions, and then reused with no flag at all. Five checkers had an exception for it.

| option | |
| --- | --- |
| Go on counting above the old board's last `seq` | The contract says that `seq` starts at 0. And a watch with the old last `seq` would be sent the new board's edits, to apply to the old state. |
| A generation beside each `seq` | Protects no client that is written to the contract, which has none. |
| **A name is never used again** | Whoever deletes and remakes a board while trying things out must pick another name. |

The contract has neither deletion nor `reuse`, and a plain `PUT` of a deleted name was 409 already, so nothing that is
written to it can tell the difference. `Legacy`, the resting names, the decider's group in every ask and reminder, and
the checkers' exceptions are all gone. No grave is ever dropped; what bounds them is that a cluster makes at most a
million boards.

Asking for deleted boards in the swarm found one more thing (seed 2934): a `PUT` that named a drained server waited
100 ms for it to join, and so with a shorter `timeoutMs` was refused for ever, in the name of a directory that it never asked.
