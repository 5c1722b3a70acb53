# Abandoned requests ran a server out of memory

## How it showed

A client sent 250 KB HTTP requests with a long timeout, and hung up after each. The server died after about 1,500.

Found by the review of `c04ea8f6`.

## Cause

HTTP requests in flight were charged to no budget. Nor were `cluster` and `presence` requests, or a cancelled watch that the service still held. On a WebSocket, every new connection brought a fresh allowance.

## Fix

Every call to the service carries a `RequestCharge`, which lasts until the service has let go of it. A subject that has abandoned requests gets no allowance and half of the budget, so that others are still served. A closed connection drops its pipelined requests. Watches and presence are charged until they have really ended.

## Test

`GatewayMemoryTest.anHttpRequestIsChargedUntilTheServiceAnswersThoughItsClientHasGone`, and the tests beside it.

## Cost

HTTP requests can now be refused as `overloaded` for want of memory, as those on a WebSocket could.
