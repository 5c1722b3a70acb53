# Wrong clocks: what may a board make irreversible?

**Decision:** A board forgets outcomes by the monotonic clock alone and leaves tombstones for them, and the wall clocks' limit on `at` is no longer stored. **Commit:** "board: work again as soon as wrong clocks are put right". **Status:** still holds, but [names are now kept for longer](../bugs/expired-after-wrong-clocks.md).

**The problem.** All clocks were put 30 days ahead for a few seconds, and one edit and one board were made. From then on
every edit was `expired`, and no board could be made, because the directory is a board too. Restarts and backups kept
the damage. The cause was the floor on `at` of [exactly-once](exactly-once.md). It followed a majority's clocks, it never fell, and it did three jobs:
it rejected old edits, it stood for everything forgotten, and it was the logical clock that ages outcomes. The simulator
missed this for two reasons. Its clocks never went back together, and `HonestErrors` excused `expired` by the fastest clock of the whole run.

**The options.** Only the last was built. The others fail on paper, each in a case that is now a test.

| option | fails when |
| --- | --- |
| Let the floor fall with the clocks. | A forgotten edit is sent again after the clocks went back. It is applied twice. |
| Raise the floor only over what was really forgotten. | The clocks are wrong for over ten minutes. The board is disabled as before. |
| Let the floor rise no faster than monotonic time. | The board is made, or its servers restart, under the wrong clocks. A jump cannot be told from downtime. |
| Keep intervals of forgotten `at`, not one floor. | Real time reaches such an interval. After clocks that were an hour ahead for two hours, that is at once. |
| Keep tombstones that name their client, and merge the oldest into intervals. | Over 1,024 clients of one board come and go under clocks that are ahead, and then only for the times that they used. **Chosen.** |

No bounded summary avoids the last case: a copy of a forgotten edit and a new edit with the same `at` differ only in their names.
There the board refuses, which costs time and not a right answer.

**The design** gives each of the three jobs its own part.

- *Too old* is judged by the floor that the edit's own message carries (`Timestamps`). Nothing of it is stored.
- *Age* is measured against a counter of attempts. `TickHistory` says where it stood ten monotonic minutes ago. Outcomes no
  longer have a wall-clock expiry, so one with an `at` in the future does not stay, or keep its client's later ones from going.
  Ten minutes replace nine, so that the floor has passed the last lawful restamping of an edit without `at`.
- *What is forgotten* is in `ForgottenEdits`. With right clocks its entries are all below the floor, and a lookup is two comparisons.

This is not fewer mechanisms than before. It costs a fourth `long` for each outcome, and about 50 KiB on a board that has seen 1,024 clients.

**Wrong guesses.** The check for "too old" looked fully reversible, but its answer must be final: a client that is told `expired`
and finds nothing in history reports a failure. So that answer leaves a tombstone too. One interval for each client
looked enough, but a client that edits before and after a jump would then cover the whole gap, so each has an `IntervalSet`.

**Format 6.** Its log entries are recognised and judged by the old rule, or a replay would change history. We replayed 200 random
logs of the old build (71,361 entries, with reused names, clock jumps and snapshots). All 200 differed while tombstones were also consulted for old
entries, and none does now. At a board's first new edit the old floor becomes an interval that ends at the present floor.
That is not safe in every case, because format 6 does not say which times it has forgotten. If the old build ran ahead for over
nine minutes, an edit that it forgot then is applied again if it is resent in the six minutes around its own `at`. An
edit that it called `expired` under five minutes ago is judged afresh. We accepted both, since the board is otherwise lost for as long as the jump was.

**What else reads a wall clock.** In the core, only heartbeats, `MajorityClock` and the `at` of the directory's edits do. Incarnations,
handshakes, group tombstones and reshaping do not. `restore` takes its first `seq` from the operator's clock; [backup.md](../../docs/backup.md) says what follows.
Both client libraries kept the offset that they had last heard, and could stamp edits too far ahead for as long as a connection lasted. They now ask for the
time again after such an answer, and send an edit that had no effect under a new name.

A WebSocket's token was at first compared with the wall clock only at its `hello`, which set a monotonic timer. Under a clock that was 30 days behind, the socket
thus kept its watches for 30 days too long. The timer now also looks at the wall clock every 5 s, and whichever clock passes the expiry first closes the socket.
The wall clock alone would let a clock that is put back prolong every socket.

**Checkers that changed.**

- `HonestErrors` now excuses `expired` only by the clocks since the edit was made, which is stricter. It also excuses it ten monotonic
  minutes after that, which is new: the old rule obliged a board to keep for days an outcome that a fast clock had stamped.
  Our first version counted from the first attempt that reached a server, and so blamed the board for an edit that had waited eleven minutes in its client.
- `WholeBackups` asks for a tombstone that covers the edit's client, `n` and `at`, where it asked for a floor above its `at`.
- `theTableDrainsEvenBehindAnEditFromTheFarFuture` expects 2 entries, not 4, since the edit from the future now goes too.
- `anEditThatExpiresWhileABoardMayHoldItIsNotCalledInvalid` makes its edit expire by a tombstone, since another client's edit no longer does. It asserts the same.

**Evidence.** All five scenarios of `ClocksPutRightTest` and four of the six tests in `ForgettingTest` fail on the old code. Random runs have a new
fault, `WrongClocks`. On three real servers under libfaketime, edits, moves and new boards worked 3 s after clocks came back from 30 days ahead and
behind, on folders that the old build had disabled, and in a cluster restored from that build's backup.

**Review.** An independent review found four defects. Each has a test in `Format6Test` or `ForgettingTest` that failed before its fix.

- *Replicas diverged after an upgrade.* One that replayed a format 6 log made tombstones, which one that loaded a format 6 snapshot lacked. A resend
  was then applied on one and `expired` on the other. The table now follows format 6's rules exactly until the first new edit, and is converted there from the expiries alone.
  We loaded 200 random logs of the old build, each from its start and from six snapshots. The tables differed for all 200 before the fix, and for none after it.
- *One slow clock lowered the old floor,* if its server sent the first new edit, so a forgotten edit could be applied again. That step now takes a majority's clocks.
  It remains unsafe if a majority is behind at that moment, and if a majority is ahead, a disabled board stays disabled. Put the clocks right before upgrading.
- *A jump closed more than the times that it had used.* `IntervalSet` filled its narrowest gap. On a board that had been idle for a week seven times, that was the
  gap of a one-day jump, which holds the present. A gap's width is now divided by its distance from the present.
- *`TickHistory` outlived the order that it described.* After an accepted loss, it noticed the new state only if its tick was lower. Otherwise it aged outcomes
  that were seconds old, and a lawful resend without `at` was applied twice. Every snapshot now empties it.

The limit of 1,024 above counts tombstones, not clients: a client leaves up to eight, and each `expired` answer leaves one.
The review found the changed checkers and tests right. `HonestErrors` is more lenient in one way, as stated above: after ten monotonic minutes
it excuses `expired` even for an `at` that is still in the future. That is twice the time that the contract promises.

**An unknown time is not an early one.** A replica that heard fewer than a majority of the clocks sent a floor of zero, which expires nothing. We had assumed that such a replica is
stalled. But a member that hears only its sequencer takes edits, and confirmed one that was ten minutes old (`StaleEditTest`). Surges on a starved processor broke EXPIRY in two runs, once each.
The run whose record was kept shows an edit of that age that was rejected as `held`. No edit could be applied twice in this way, because tombstones do not depend on the floor.
Such a replica now refuses an edit that is too old by its own clock, and another member judges it. If its own clock alone decided, one fast clock could expire edits.
The cost is that a replica whose clock is over five minutes fast refuses every edit while it hears too few others. `oneClockAYearAheadExpiresNothing` expected a confirmation
there, but that replica cannot tell its case from an old edit. The test now expects a refusal, and the confirmation as soon as a second clock is heard.
One run of the same surges after the fix kept EXPIRY, which proves little at that rate. It broke ANSWER_TIME, and REFUSALS_END because a new server was slow.
