# The library's recipe for changing a roster killed members, and three smaller faults

## How it showed

A member that called `intend(roster(), roster().with(server))` just after the sequencer had installed that change died of a broken invariant.
Also, a reused array changed messages that had been multicast, `afterBarrier` on a removed replica ran neither callback, and a group with a negative number never formed.

Found by the review of `c04ea8f6`.

## Cause

`Roster.with` and `without` asserted what the recipe cannot ensure. `multicast` kept the caller's array, an erased replica took no more steps, and nothing checked the number.

## Fix

`with` and `without` return the same roster if there is nothing to change, and `intend` ignores that. `multicast` copies the message.
An erased replica stalls its barriers and frees its messages. `createGroup` refuses a negative number.

## Test

Three tests in `GroupServerTest`, and `SetAsideTest.aBarrierOnAnErasedReplicaIsToldThatItStalled`.

## Cost

One more copy of each message on its sender.
