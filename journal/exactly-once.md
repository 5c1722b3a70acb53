# Exactly once: when may a board forget an outcome?

**The problem.** A resent edit must never be applied twice, and the table that ensures it must
drain. The design's rule is a floor on `at` that rises in the board's order: an outcome goes when the
floor passes its `at`, and nothing below the floor is applied.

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

What remains outside the guarantee: a resend without `at`, stamped by a clock that runs ahead of the
majority's by more than what is left of the five minutes, *and* then delayed for minutes more.

**Whose clock raises the floor.** The floor never falls, so one server a year ahead would expire a
board for a year. Each message carries the lower of its sender's clock and the time that a majority
of the roster has reached, less five minutes. With fewer than a majority known it raises nothing. A
majority of clocks that are wrong together can still do the harm.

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
