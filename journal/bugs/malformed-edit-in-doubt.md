# A malformed edit in doubt held up later edits for 30 s

## How it showed

If a connection failed under a malformed edit, both clients resent it until their patience ended.

Found by an independent checker of pipelined edits.

## Cause

A server whose clock is behind also answers `malformed`, so the clients kept asking others.

## Fix

They ask that server for its time. If the edit is not ahead of it, the edit ends at once, as `unknown`.

## Cost

One ping.

## Test

`outages.test.ts`, and `EditQueueTest.aMalformedEditInDoubtEndsAtOnce`.
