# Behind a TCP balancer, HTTP requests stayed with a server that was cut off

## How it showed

An independent test of the clients cut off the server behind a balancer. Edits moved on, but the feed and labels failed after 30 s in both clients.

## Cause

Each retry used the same connection, and neither `fetch` nor the JDK lets a program replace one.

## Fix

A server closes the connection after `no_majority`, `catching_up` or an unknown outcome, unless further requests are waiting on it. It does not after `overloaded`, where handshakes would add to the load.

## Test

`CutOffGatewayTest`.

## Cost

Each retry after such an answer takes a new connection.
