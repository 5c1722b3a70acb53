# The trial of an edit could run a member with a smaller heap out of memory

## How it showed

An edit of a user's app at its limit of memory is tried by saving and restoring the state. Only the server that took the edit checked that there was room for that. Found by the author of [that check](large-app-board-after-an-upgrade.md), in the accounting.

## Fix

Each member checks its own heap before a trial or a new base, and waits for memory like any other replica that lacks it (`DeliveryMemory`). It asks for a fifth less than the first server did, so that members with equal heaps do not all wait after a small change.

## Test

`UsersAppMemoryTest.aMemberWithASmallerHeapWaitsBeforeATrialThatItHasNoRoomFor`.

## Cost

Such a member is `short_of_memory` until its heap is raised or it is drained. The need is still a guess from the JSON, so an app with a far more costly parser can exceed it.
