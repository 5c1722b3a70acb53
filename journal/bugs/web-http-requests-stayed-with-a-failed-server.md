# TypeScript requests over HTTP stayed with a failed server

## How it showed

An independent test of the clients ran a consumer of the feed that had no board open. Each page waited 10 s for a paused server. With one seed, which was then killed, the consumer failed although two servers worked. Another test saw a deletion go out after `close()`.

## Cause

HTTP had a retry loop of its own, which noted no failure, and only a WebSocket discovered the cluster.

## Fix

HTTP requests go through [`Fleet.attempt`](../decisions/one-path-for-all-requests.md), like all others.

## Test

`every-method.test.ts`.

## Cost

A client that uses only HTTP now has a WebSocket too, which closes after 30 s without use.
