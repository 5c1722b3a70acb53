# A client that only watched learned no new servers

## How it showed

A Java watch stayed `Stalled` beside a working board after its servers were replaced, or after its only seed, which had been down at the start, died.

Found by an independent test of the clients, on real servers.

## Cause

The Java client listed the cluster only when the program made a call. The TypeScript client did so only when it connected or renewed its token.

## Fix

Both list it when a view names a server that they do not know. A Java watch that is accepted also repeats a listing that had failed.

## Cost

A request for each such view, in Java at most every 10 s.

## Test

`FindingTheMajorityTest`, and in `outages.test.ts` "a client that only watches learns of the server that replaces its own".
