# Moving and deleting boards, and distributing the directory

**Decision:** The directory's state machine chooses and paces the moves of boards between servers, and records only each
board's target roster. A board is sealed in its own order before it is deleted, and copies of the directory are fed
along a tree. **Commit:** `726f5ec`. **Status:** partly superseded by [boards-made-again](boards-made-again.md): a
deleted name is never reused. Since [excerpts](excerpts.md), most servers no longer hold the whole directory.

**The problem.** Boards must move when a server dies, is drained or is added. They must also be deleted safely, and
every server must learn where they are. The choices below were made by reasoning, and checked by the scenario tests in
`testing/sim/src/test/java/tessera/control`. No alternative was built.

**The reviewer names boards, and the directory chooses.** A planner that picked servers from its mirror would send
every board of a dead server to the same idle one, and two planners would double the pace. So the choice and the
pacing are inside the state machine, on true counts. Only what needs a clock comes from outside: who has been down
for long enough, and whether the fleet is calm. The price is that every mirror repeats the choice, so its rules
cannot differ between servers.

**Nothing remembers a move but its target.** The next roster is derived from the reported one and the target, by
every member, again and again. There is no step to lose in a crash.

**The dead are reported, and the living object**, as in SWIM. Counting witnesses would need state for each
accusation, and fails for a server with one neighbour. A server that one peer cannot reach costs two edits of the
directory a minute from that peer.

**A board is sealed in its own order before the directory drops it.** Dropping the entry first would leave a
majority that is cut off from the directory confirming edits of a board that is gone. A sealed board votes no and
finishes what it committed, so a voter that later finds no decider may release its hold.

Reusing the name hid two traps, both found on paper. Steps name a hold by board and vote, so a late commit for the
old board could hit the new one's hold of the same number. And a resent multi-board edit would find a decider that
remembers nothing, and be applied on its other boards again. The new board therefore inherited the old one's logical
clock, and a floor above every `at` that it decided. That did not stop a resend without `at`, and
[names are no longer reused](boards-made-again.md).

**Mirrors form a tree** by order of joining: twelve watch the directory, and each server feeds four more. Feeding
from neighbours would save up to five links, but neighbours change, and two mirrors that feed each other stay old
for ever without knowing. For the same reason a feed says whether it wants a replica or a mirror.

**What still grew with the fleet,** until [excerpts](excerpts.md) and [dormant sessions](link-sessions.md):
every mirror held every board and applied every change, and a server that
started greeted its seeds and registered with the directory's members, whose idle sessions were never closed. A mirror of
one's own cell with a cache would be flat, but `/v1/placement`, `status` and forwarding with the directory down all
leaned on the whole.

**Found on the way.** Once the fleet could spread boards, simulator seed 1960 stalled: the faults had spoiled two disks
of a roster that had moved, while they kept the disk assumption for the first one. Simulated fleets then moved only
where a scenario asked, until [random runs got an operator](random-roster-changes.md). And a change in timing showed that nine servers that restart together made two views, because the
coordinator proposed as soon as six had shaken hands. It now waits 10 ms for those that it has no verdict on.
