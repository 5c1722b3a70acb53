# Behind a TCP balancer, HTTP requests stayed with a server that was cut off

## How it showed

An independent test of the clients cut off the server behind a balancer. Edits moved on, but the feed and labels failed after 30 s in both clients.

## Cause

Each retry used the same connection, and `fetch` does not let a program replace one.

## Fix

A server closes the connection after `no_majority`, `catching_up` or an unknown outcome, unless further requests are waiting on it. It does not after `overloaded`, where handshakes would add to the load.

That alone still took Java up to 30 s, since each of its three idle connections led to the same server, and cost an attempt. So when it replaces its WebSocket to a balancer, it drops its HTTP connections too (`HttpPool`). A browser cannot, and uses up its six at most.

In another run a Java edit took 25 s. It spent its retries on the servers' own addresses, which were out of reach, and backed off further after each. While such an address is dialed again, requests now take the balancer.

## Test

`CutOffGatewayTest`, `FindingTheMajorityTest.noRetryIsSpentOnAnAddressThatHasFailedWhileTheLoadBalancerAnswers`, and `AlwaysEndsTest.idleConnectionsThroughABalancerAreDroppedIfItsServerKeepsRefusing`.

## Cost

Each retry after such an answer takes a new connection.
