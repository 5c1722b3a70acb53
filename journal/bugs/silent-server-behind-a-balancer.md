# Behind a load balancer, the clients stayed with a silent server

## How it showed

When the server behind the connection was paused, an edit took 32 s in TypeScript and up to 19 s in Java, although new connections led to a healthy server.

Found by an independent test of the clients, on real servers.

## Cause

A silent link stays open, and was the only one for its URL. Only a link that refused was replaced.

## Fix

The TypeScript client replaces a silent link when it has no better one. The Java client replaces one to a possible balancer once a request has failed for 2 s. Both do so at most every 5 s.

## Cost

A long pause of a server makes the clients behind a balancer connect again.

## Test

`outages.test.ts`, and `FindingTheMajorityTest.aSessionBehindALoadBalancerLeavesASilentServer`.
