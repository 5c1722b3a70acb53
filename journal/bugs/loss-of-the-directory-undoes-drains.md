# A loss of the directory undid drains and removals

## How it showed

It was a known issue. If the survivor had missed a drain, the recovered directory gave boards to a server that the operator was about to wipe.

## Cause

Servers offered the boards, deletions and registrations that their mirrors had, but not what was to become of each server.

## Fix

A keeper whose mirror was ahead of the survivor orders those drains, undrains and removals again during the recovery's first 5 s (`DrainRecovery`). They are ordinary changes, so no format changes.
Undrains were left out at first, for fear of a mirror that had yet to see the drain. But such a mirror is not ahead of the survivor.

A server now saves its mirror at once when a board with pins or an affinity is being founded, and later offers those settings with its replica. That costs each mirror a write for such a board.

## Test

`DrainRecoveryTest`.

## Cost

A drain that was both ordered and undone in the lost edits can return.

## What is left

Since format 13 the directory takes such an order even if it would refuse a new one. Repeating it until it passed was rejected: a restart of the keeper would lose it, and an undrain of a server that seems active leaves no trace that could stop it.
A pin or a deletion that is on no surviving disk cannot be restored by any means.
