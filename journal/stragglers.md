# A view change waits for a quorum and nobody else

**Problem.** While a server came back, edits on its boards were held for up to 1.8 s. A view held only members
that had reported, so the coordinator, with the group already wedged, gave a straggler 150 ms, doubling to
1.2 s if it kept missing. A server that has just started and is fetching thousands of boards is always one.

## Options

- **Leave the straggler out.** It asks again, and misses again. The doubling was there to end that.
- **Admit only joiners that answer quickly.** That needs a further round, and promises nothing.
- **Name it without its report.** A joiner's report counts for no quorum anyway.

## Why the last is safe

The design lets only rechecked reporters join, against a server that promises a high number, loses its disk,
and is then flushed into a lower view. But the coordinator fixes each incarnation when it proposes. If that
incarnation had forgotten a promise that a rival counted, the rival's recheck came before it was born, and so
before any report here. Our quorum lacks the straggler and the rival's includes it, so they share another
member, which would have refused us. [The model](../spec/README.md) bears this out for three members, and
fails if a view names an incarnation that was born after the reports.

The grace, its doubling and the settling time that grew with it all went.

## What went wrong

Naming everyone who was invited also named servers that had died a moment after the sequencer, and were not
yet suspected. A scenario caught the second view change that this cost. So one that has not reported is left
out if a heartbeat of its is overdue. Our first test for that was the one that raises suspicions, the echo of
our own stamp, which a server 100 ms away always fails; it could then never rejoin.
