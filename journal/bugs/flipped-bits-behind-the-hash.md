# A flipped bit in a large state or in an outcome was shown to clients

What was left here is settled by [states that check themselves](../decisions/users-states-check-themselves.md).

## How it showed

A bit that flips in a replica's memory does not change a hash that is kept by sums. Readers were shown it if the state was over 256 KiB, was a user's app's, or was read very often. A resend got a wrong `seq` if the bit was in a remembered outcome.

Found by the developer of [the earlier checks](corruption-that-is-not-compared.md#what-is-left).

## Cause

The only way to hash a state anew was to restore it from its JSON, which is too slow and takes a second copy. A user's app may fail to restore a sound state, so its failure proves nothing. Outcomes were checked only when they were dropped or copied.

## Fix

- The built-in apps hash the parts of a state anew, in place (`SelfCheckingState`). That is done for every serialization for a reader or a watcher that the budget for restores does not cover.
- A user's state that does not restore to its hash is rebuilt from its own log of edits, and the result is shown (`GuardedState`). That needs no verdict, since it does no harm to a sound state.
- Each remembered outcome has a checksum in memory. Before a replica takes an edit, it checks every row that the search for that edit meets. If one is wrong, it refuses the edit and is rebuilt.

## Test

`CorruptReplicaReadTest.aLargeStateThatDoesNotMatchItsHashIsNotShown` and `FlippedBitTest`. `BerthPlanPropertiesTest` and `JsonAppTest` check that a sound state passes.

## Cost

Speed: serializing a berth plan for a reader takes about a third longer. A `json` document takes twice as long, which is 20 ms more for the largest ones. Memory: eight bytes for each remembered outcome.

## What is left

A user's state can be checked only by a restore, so one of over 256 KiB, or beyond the budget, is not (`FlippedBitTest.aUsersLargeStateIsRebuiltBeforeItIsShown` is expected to fail).
An edit is judged on the state as it is, so a bit that has flipped since the last check can decide it. The outcome is part of the hash, so that replica is then found out, but its client may have had the answer. A client's name and settled mark have no checksum.
No check can close this altogether, since a bit can also flip in an answer after the last check. That takes memory with error correction.

## The attempt to break it

Boards of over 256 KiB took 7,600 fuzzed edits, 2,659 reads and 1,498 resends on real servers, and no sound replica was taken for corrupt. Users' apps were checked only by reading.
