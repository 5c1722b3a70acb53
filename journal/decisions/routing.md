# Forwarding requests: when an edit is refused, and when its outcome is unknown

**Decision:** A server forwards an edit only to a member that it knows to be alive, and tries each member once. A server
that is cut off can thus answer `refused` (no effect) instead of `unknown`. **Commit:** `ef1570f`, then `9f6fed6`.
**Status:** still holds. The load on the seeds that the last paragraph describes was removed by
[moving-boards](moving-boards.md).

**The problem.** The answer "refused" promises that the attempt had no effect. The API requires a server on the minority
side of a partition to refuse every new edit within 2 s, even if it has no replica of the board. But once a server has
forwarded an edit and hears nothing back, it can only answer "unknown".

**Forward only to a server known to be alive.** Servers monitor only those that they have dealt with
lately. Had they sent to anyone not suspected, a server cut off an hour ago would send its first edit
into the void. So first contact waits one round trip for a heartbeat, to the whole roster at once,
and the peers then stay monitored for half a second after their last use ([at first 30 to 60 s](../runs/fleet-at-scale.md)). A forward that the link has
not yet taken is withdrawn, and stays a true refusal.

**Alive is not enough.** The [promise checker](promise-checker.md) saw a cut-off server answer
"unknown" 32 times, 8 s after the cut. A wiped member had just started on its side, was given the
edits, and fell silent for 300 ms at a time. We first suspected a stalled replica's stale belief about
its peer, but the server held no replica of those boards. Refusing whenever a majority of the roster
is out of sight would fail a server that reaches only one member of a working group. So such a server
first asks that member for a barrier, which has no effect, and forwards the edit only if it succeeds.
This costs a round trip and a barrier for each such edit, also on first contact with a roster.

**One round, then answer.** A request tries each member once and does not linger until its deadline.
A client on the minority side thus learns early that it should go to another server.

**Deadlines.** A timer in the clock's tree for each request would cost two tree operations, for
timeouts that almost never fire. Requests that arrive within about 17 ms share a slot, which is a
linked list, and unlink themselves when answered. We reasoned this and did not measure the tree.

**The gateway keeps the deadline too.** At first only the protocol's thread did. On a loaded machine,
servers that had just started answered seconds late in every run of the promise checker, typically
with "too far behind": the request had sat in that thread's queue. Now each event loop keeps the same slots,
a little later than the service, so that the service's better reason usually wins. One atomic flag
settles whether the service took the request or the loop withdrew it, and so whether an edit is
unknown or refused. The loop alone picks the answer, since one that the service has given still waits
for its turn to end. The JWT and JSON libraries are loaded before the port opens, as a precaution.

**Watches merge instead of sharing a buffer.** Watchers of one board start at different places.
Feeding them from one subscription would need a copy of the state and of recent history on every
gateway. Instead each starts with its own, and joins the foremost when both have seen the same `seq`
and view. A slow peer's feed is closed behind what is queued, and it subscribes again from where it
is, so the board's history is the only buffer.

**Not solved at the time.** A subscription monitors its source, and every server subscribed to the directory. At
800 servers each of three seeds would have exchanged heartbeats with about 270. Copies of the directory are now
[fed along a tree](moving-boards.md).
