# A view change waits only for a quorum

**Decision:** The coordinator of a view change goes ahead as soon as a quorum has reported. The new view also names the
slow members that it invited, and they catch up afterwards. **Commit:** `b086d3b`. **Status:** still holds.

**Problem.** While a restarted server rejoined its groups, edits on its boards were delayed for up to 1.8 s. A view
could contain only members that had reported to the coordinator. So the coordinator, with the group already wedged
(accepting no edits), waited 150 ms for a slow member, and doubled that up to 1.2 s if the member kept missing it. A
server that has just started and is fetching thousands of boards is always such a straggler.

## Options

- **Leave the straggler out.** It asks again, and misses again. The doubling was there to end that.
- **Admit only joiners that answer quickly.** That needs a further round, and promises nothing.
- **Name it without its report.** A joiner's report counts for no quorum anyway.

## Why the last is safe

The design lets only rechecked reporters join, against a server that promises a high number, loses its disk,
and is then flushed into a lower view. But the coordinator fixes each incarnation when it proposes. If that
incarnation had forgotten a promise that a rival counted, the rival's recheck came before it was born, and so
before any report here. Our quorum lacks the straggler and the rival's includes it, so they share another
member, which would have refused us. [The model](../../testing/spec/README.md) bears this out for three members, and
fails if a view names an incarnation that was born after the reports.

The grace, its doubling and the settling time that grew with it all went.

## What went wrong

Naming everyone who was invited also named servers that had died a moment after the sequencer, and were not
yet suspected. A scenario caught the second view change that this cost. So one that has not reported is left
out if a heartbeat of its is overdue. Our first test for that was the one that raises suspicions, the echo of
our own stamp, which a server 100 ms away always fails; it could then never rejoin.
