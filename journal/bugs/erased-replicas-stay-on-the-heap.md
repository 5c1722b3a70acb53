# An erased replica's state stayed on the heap

## How it showed

One document of 8 MB at a time was made and deleted. At the 45th, all three servers ran out of memory.

Found by the review of `c04ea8f6`.

## Cause

The log keeps every ledger, and the ledger kept the callback that asks its replica for a checkpoint. The queues of a link to a dead peer held the replica too, and so did `RateReporter` until its next window.

## Fix

`GroupLog.erase` clears the callback. A link holds a `PeerOutlet`, which lets go of the replica when the peer is closed. A closed meter lets go of its board.

## Test

`SetAsideTest.anErasedReplicaLeavesTheHeapEvenIfAPeerIsDead`.

## Cost

None. The empty ledgers of an erased replica, some hundred bytes, stay until the next restart.
