# Connected majorities that still wait

**Decision:** these waits stay, each with a test that is expected to fail. For three of them, the members that wait cannot tell their case from one in which going on would lose confirmed edits or spread a wrong state. The others have a fix that is not built.

## Two of three restart together, beside a dead third

Their boot marks prove their disks, and `inherited-proof.pml` holds if they go on at once. The obstacle is `accept-loss`. Take two runs in which the third server is cut off from the two, which are then killed.

1. The third is dead.
2. The third lives. The operator sees that the two are off, and accepts their loss, and the board confirms edits in a new era.

The two then start, still cut off. They have the same disks and marks in both runs, and get the same messages. If they go on in the first, they confirm edits in the second that the board will never have. A limit on the length of the outage would be safe only if `accept-loss` waited as long, and only if no clock stood still.

## A disk from before a wipe, beside a restart

[The earlier proof](replacement-is-final.md) holds: the three members see the same as when two replaced machines still run beside an old disk (`RESTARTED_COMPLETES`). Asking the directory was built once, and forked a board when the directory was on the wrong side.
Letting the server set its own log aside was also considered. It would then report as an empty member, which completes the same quorum with the same two other reports, so it is that fork again.

## One cannot read an edit, one lacks it, and the third is down

The only copy in reach is a state in one member's memory, whose hash nobody has confirmed. If a bit of it has flipped, a snapshot gives the wrong state two votes, and the third member, which has the true edit, [is rebuilt from it](witnesses.md). The two cannot tell. A damaged disk beside a dead one is also no majority of good disks.

Keeping every delivered entry in memory until a second member has had its hash would avoid the read. It was not built: a follower is nearly always ahead of the hashes that it gets, and an idle group sends none, so every board would hold entries for good.

## A newcomer fails just after its admission, and the roster of two

A roster changes by one server at a time. Adding first gives a roster of four, in which the dead member and the newcomer are half. Removing first gives a roster of two, which is what a board does when its host [has lost a lane](hosts-and-lanes.md) and no other server can take it.

One change that swaps the two servers would end both. It was known to lose an edit (`TWO_AT_ONCE`). It holds if a view that carries on an unfinished swap needs a quorum of reports from both rosters (`QUORUM_OF_BOTH`: 1.2 million states with two views and an edit, 2.7 million with three views, checking the promises but not the lemmas).

That was [built later](swapping-a-member.md). The obstacles were these. The newcomer would have to report while it is still a learner, whose trust and admissions the groups now discard on purpose, and `two-processes.pml` has no such swap yet. The planner and the simulator's checkers also rely on single steps.

## Each member reaches only its two neighbours

No rule of safety is in the way. But a sequencer, a coordinator and a reader each need a majority directly, so the links would have to route over several hops, with a failure detector for each path. That is a new layer, and was not attempted.
