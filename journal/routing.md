# Routing: when may a forwarded edit be called refused?

**The problem.** "Refused" promises that the attempt has no effect, and the contract wants every new
edit refused within 2 s of a cut, also on a server with no replica. An edit that has left this server
can only be "unknown".

**Forward only to a server known to be alive.** Servers monitor only those that they have dealt with
lately. Had they sent to anyone not suspected, a server cut off an hour ago would send its first edit
into the void. So first contact waits one round trip for a heartbeat, to the whole roster at once,
and the peers then stay monitored for half a second after their last use ([at first 30 to 60 s](fleet-at-scale.md)). A forward that the link has
not yet taken is withdrawn, and stays a true refusal.

**One round, then answer.** A request tries each member once and does not linger until its deadline.
A client on the minority side thus learns early that it should go to another server.

**Deadlines.** A timer in the clock's tree for each request would cost two tree operations, for
timeouts that almost never fire. Requests that arrive within about 17 ms share a slot, which is a
linked list, and unlink themselves when answered. We reasoned this and did not measure the tree.

**Watches merge instead of sharing a buffer.** Watchers of one board start at different places.
Feeding them from one subscription would need a copy of the state and of recent history on every
gateway. Instead each starts with its own, and joins the foremost when both have seen the same `seq`
and view. A slow peer's feed is closed behind what is queued, and it subscribes again from where it
is, so the board's history is the only buffer.

**Not solved.** A subscription monitors its source, and every server subscribes to the directory. At
800 servers each of three seeds would exchange heartbeats with about 270.
