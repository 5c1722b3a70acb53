# The TypeScript client kept replacing a slow connection

## How it showed

When the round trip to its only URL grew to 2.5 s, the board kept turning read-only, and none of 20 edits was confirmed. Large edits of a colleague on a slow downlink had a like effect.

Found by an independent test of the clients' fixes, on real servers.

## Cause

A link doubles its timeout when it is heard after a silence. The fix for [a silent server behind a balancer](silent-server-behind-a-balancer.md) closed it before that could happen, and each new link began with the shortest timeout.

## Fix

The silent link stays open beside its successor. If it is heard again while that one is not working, it gets its place back.

Doubling the timeout of each successor would be simpler. But then every paused server would slow down all later failovers.

## Cost

A second connection to the URL, for about 30 s at most.

## Test

`outages.test.ts`: "a client gets used to a round trip".
