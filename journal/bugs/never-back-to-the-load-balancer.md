# A Java session never returned to its load balancer

## How it showed

A client could reach the cluster only through a load balancer. Its server was cut off for 13 s. After the network had healed, the session's edit got no outcome and its watches stayed stalled, while a new client worked.

Found by a tester who tried to break the fix for [a client that stayed with a server that was cut off](stuck-behind-a-load-balancer.md), on real servers.

## Cause

That fix closed the session's only connection, and left it to the routes to open another. They lead to the servers' own addresses, and to the seeds only while all of a board's members are suspected.
A suspicion lapses in 2 s and reconnecting backs off to 3 s, so that never held again.

## Fix

A connection to a balancer that keeps refusing is replaced at once by another to the same address. A session that fails to connect to a server's own address, and has no working connection,
also dials a seed that may be a balancer. That covers a balancer that was itself down.

## Test

`FindingTheMajorityTest`, the two cases that begin with `aSessionReturnsTo`.

## Cost

While nothing can be reached, a session with such a seed makes up to two attempts to connect in each backoff, instead of one.
