# A flood of connections took the descriptors that were kept for the log

## How it showed

With a limit of 4,096 open files, a flood made `accept` fail with `Too many open files`, although 1,024 are kept back.

Found by the review of `c04ea8f6`.

## Cause

A connection was counted only once its own event loop had got to it, and any number could wait for a busy loop.

## Fix

`ConnectionLimiter` counts a connection on the listener's thread, and closes an excess one before the next is accepted.

## Test

`GatewayMemoryTest.aConnectionBeyondTheLimitIsClosedBeforeItWaitsForAnEventLoop`.

## Cost

None.
