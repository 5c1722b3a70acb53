# A server at its limit of connections did not answer `/healthz`

## How it showed

A liveness probe could kill a server that was only busy.

Found by a review of the probes.

## Cause

The listener closed every connection beyond the limit unread.

## Fix

It lets in up to 64 more. Each gets one answer and at most 2 s: `/healthz` is served, and anything else is `overloaded` (`SpareConnection`).

## Cost

Up to 64 of the spare file descriptors. A flood of connections can still take those too.

## Test

`ProbesTest`. `GatewayMemoryTest` now expects the listener to close connections beyond the spare ones.
