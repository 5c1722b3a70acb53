# Balancing sequencers by load, and skipping membership work for routine messages

**Decision:** A server passes a busy board's ordering token to a member that is clearly less loaded, without involving
the directory. Routine messages in a stable view skip all membership logic. **Commit:** `bb1d3ee`. **Status:** still
holds.

## Tokens

**Problem.** A board's ordering token, which makes its holder the sequencer, always returned to the first server of the
board's roster, however busy that server was. The design requires busy boards to spread over different sequencers within
seconds, without depending on the directory.

So each server announces in its heartbeats how many entries it orders a second, and twice a second gives a busy
token to the least loaded member, if that one would still be a fifth lighter than itself. Each move lowers the
higher of two loads, so tokens come to rest; the lightest go first, so a giant ends up alone. A giver counts its
gifts against the taker until heartbeats can show them. Having the directory plan this was not built: it would
need every board's rate.

Damping began at 2 s, so a server that paused for 3 s in every 10 got its tokens back in between, and its second
pause cost as many view changes as the first. It now begins at 10 s.

## Steps

**Problem.** A profile of the first complete version (commit `f101b6194521`) showed membership logic among the costs of
each edit. Every message made a replica compute its member status (*standing*) three times, compare it with the last
one, and examine its peers, although the traffic of a stable view can change none of that.

Such traffic now only *nudges* a replica, which then orders, logs and delivers, and no more. What it needs to know
of its peers is kept as sets of bits from the last full step. This was not timed apart from the other changes.
After it, the group layer was about a fifth of the protocol's thread, with no method above 2%.

**What went wrong.** We argued that the kept bits could be stale only harmlessly. But a replica whose step was
several turns away dropped the first messages of a member that it had just met, and that member then broke an
invariant. No simulated step had ever been late; small settings now allow one full step a turn.
