# In the Java client an edit from a callback overtook earlier ones

## How it showed

A lock ordered the calls of a program's main thread and of its watcher. With no fault, 42 of 1,000 edits were applied before an earlier one.

Found by the review of `c04ea8f6`.

## Cause

A call on the session's own thread ran at once, ahead of those that other threads had queued.

## Fix

`LoopEnvironment.run` runs a task at once only if none is queued.

## Test

`LoopEnvironmentTest`.

## Cost

Two atomic operations for each call from another thread.

## The attempt to break it

Six sessions made 42,000 edits under faults, from a thread of their own and from callbacks, in an order that a lock gave. The boards' histories have none out of order.
