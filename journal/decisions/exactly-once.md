# Exactly once: when may a board forget an outcome?

**Decision:** A board remembers each edit's outcome, so that a resend gets the same answer. It forgets the outcome only
when the client has acknowledged it, or when enough time has passed on the monotonic clock that no valid resend can
still be applied. **Commit:** `c009dea`, then `a27e5ba`. **Status:** partly superseded by
[wrong-clocks](wrong-clocks.md): tombstones replaced the stored floor that never falls, and outcomes now age by the
monotonic clock alone. [long-pauses](long-pauses.md) closed the case of an edit that waits in a paused server. The
reasoning about edits without `at` still holds.

**The problem.** A resent edit must never be applied twice, so a board keeps a table of outcomes, and that table must
not grow for ever. Each edit has a timestamp, `at`. The starting design's rule was a *floor*, a minimum for `at` that
rose in the board's order: an outcome was forgotten when the floor passed its `at`, and no edit below the floor was
applied. The rest of this entry describes the rules as they were before [wrong-clocks](wrong-clocks.md).

**That rule is not enough.** A client may leave `at` out, and then each attempt is stamped anew.
Resending is promised to be safe for five minutes. A resend stamped at 4:59 and delivered at 5:11
finds the outcome gone and its own `at` well above the floor, and is applied again. Nothing bounds
that delay: a group sends a message again in each new view until it is delivered. We found this by
reading the contract, and then tried three rules against `ExactlyOnceTest`:

| An outcome is kept until the floor passes | Result |
| --- | --- |
| `at` | A delayed resend is applied twice. |
| `at` + 5 min | Applied twice if a slow clock stamped the first attempt. |
| max(`at`, the board's time) + 5 min | Passes. **Chosen.** |

By then the floor has passed every stamp that a lawful resend can bear, so a copy is `expired`
however late it comes. The price is that an unsettled outcome lives ten minutes, not five. Keeping
only server-stamped edits for longer would not do, as a first attempt with `at` may be followed by
one without. Clients that send `settled` leave one or two outcomes behind either way.

**Nor is that, for it trusts the clocks.** We wrote here that only a fast stamp *and* a long delay could
still apply an edit twice. That was wrong. The simulator missed the rest because its client stopped
leaving `at` out as soon as two stamps were 150 s apart. Held to the contract alone, five real minutes,
it failed at seed 63. There are four ways, each now in `WrongClockTest`:

| An edit without `at` is applied twice when | Closed by |
| --- | --- |
| One slow clock stamps it on an idle board, whose floor is old. The next edit forgets it. | The aged floor |
| A majority's clocks leap ten minutes ahead between two attempts. | The aged floor |
| A fast clock stamps a copy, which waits in a cut-off member until the outcome is forgotten. | The seen floor |
| The same, but the copy waits in a link, on its way to a member. | The echo |

None of the three reads a wall clock. Each edit carries the floor that its sender saw nine *monotonic*
minutes ago (`FloorTrail`). An expiry is over ten minutes above the floor of its day, so one below that
**aged floor** plus ten minutes is at least nine minutes old, and only those go. That needs nothing per
outcome, and with right clocks a busy board keeps them no longer than before. The edit also carries the
**floor seen** when its sender found no outcome for it. If the aged floor has passed that, one may have
come and gone, and the answer is `unknown`. And a forwarded edit **echoes** the recipient's last
heartbeat, and is refused if that is over a minute old.

The price: an idle board now needs two edits, nine minutes apart, to shed its last outcomes, and a board
whose senders all restart more often than that forgets nothing until they stop.

It also blinded the simulator, whose leaps of the wall clocks no longer made a board forget: none of
1,000 seeds did. Half of the leaps are now followed by eleven minutes on the monotonic clocks too
(`SimulatedFleet.lapse`), and 46 of those seeds forget.

**What is inherent.** A copy without `at` that is held up *before* a server sends it on (in a proxy,
for example) cannot be told from a later resend. We once counted a paused server among these delays, and
[that was wrong](long-pauses.md). So the
promise is about arrival: a copy is recognised if a server passes it on within eight minutes of the first
outcome, which leaves a lawful resend three to spare. Monotonic clocks must not run much too fast. An edit
with `at` depends on neither.

**Narrowing it.** A script showed a cancelled ship coming back through a copy that was twelve minutes late. The board still had the tombstone of that client, and only the comparison of `at` let the copy pass. From format 13 on, an edit without `at` is flagged, and has expired if its `n` is not above a forgotten one of its client. That also turns away a first attempt whose `n` is out of order by ten minutes, which is the price.

| Option | Verdict |
| --- | --- |
| Refuse all edits without `at`. | The API allows them. It is a setting of each board instead. It is off by default for that reason, and is worth turning on wherever a queue may deliver edits again. |
| Check only at the replica that takes the edit. | It needs no format for the log. But a replica that lags could order a copy after another had called it expired. |
| Search the tombstones for each such edit. | That took about 70 µs with 65,536 names. An index in memory, made for the first such edit, now clears a new edit in one look-up. Edits with `at` never use it. |

The setting is stored as a tombstone that no client has, so snapshots, backups and salvage carry it without a field of their own.

**Whose clock raises the floor.** The floor never fell, so one server a year ahead would have expired a
board for a year. Each message carries the lower of its sender's clock and the time that a majority
of the roster has reached, less five minutes. With fewer than a majority known it raises nothing. A
majority of clocks that were wrong together could still do the harm, [until the floor was no longer stored](wrong-clocks.md).

**`settled`.** The mark replaces the outcomes below it, so it lives as long as the longest-lived of
them would have.

**After a snapshot is installed** a replica multicasts again the edits that it cannot find in the
table. If the answer is then `settled` or `expired`, the client is told `unknown`: `invalid` says
that this attempt had no effect, and its first copy may be in the snapshot.

**The table.** One queue in order of arrival would let a single far-future `at` block all expiry.
Clients are instead sorted by their last expiry, rounded to 10 s so that a busy one seldom moves,
and each keeps its outcomes in arrays sorted by `n`. At 2,000 edits/s from 100 clients that never
settle, it levels off at 1,220,100 entries, 58 MiB of heap and a 4.9 MB snapshot; a lookup and an
insertion took 640 ns together (one run on a shared machine, warm-up included). Only edits raise the
floor, so an idle board keeps its last entries rather than have a timer.
