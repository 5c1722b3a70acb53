# A client behind a load balancer stayed with a server that was cut off

## How it showed

A TypeScript client knew only a load balancer's URL. Its server was cut off, and it was still `stalled` 90 s later, while new clients of the same URL were served. The Java client had the same fault.

Found by a tester of the clients, on real servers.

## Cause

Failing over went round the known URLs, and so came back to the same open connection. That connection answered pings, and was never replaced.

## Fix

Once a request has been failing for 2 s, both clients retire a connection that refuses it, and connect again. They do so at most every 5 s, and only if the cluster does not give the address for exactly one server.

## Test

`web/client/test/outages.test.ts`, "behind a load balancer", and `FindingTheMajorityTest`.

## Cost

While a board has no majority anywhere, each such client of it connects every 5 s or so, and resumes its other watches. A server that is reached under another name than it advertises counts as a load balancer.
