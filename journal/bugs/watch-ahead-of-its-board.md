Partly superseded by [No `seq` means two edits](../decisions/no-seq-means-two-edits.md): the snapshot is now part of the promise, and no test is expected to fail.

# A watch can start with a snapshot although history is whole

## How it showed

Promise P70 says that a watch with `after` starts with a snapshot only if history no longer reaches back. A client asked for a watch after a `seq` that the board had not yet reached. When the board reached it, the watch began with a snapshot.
The snapshot was right, and not older than `after`.

Found by the check of the promises, on real servers and without a fault.

## Cause

It is the price of [an earlier fix](names-that-a-backup-lacks.md). A watcher that is ahead of the whole board may have known another board of that name, which a restore has lost. Without the snapshot it would apply the new board's edits to the old board's state.

## Fix

None is possible that keeps both. The request of a client that knew a lost board is, byte for byte, that of a client that names a future `seq` of the new one. The first must get a snapshot, or its copy is wrong. P70 forbids one for the second.
Refusing the watch would break P70 as well.

The snapshot could be kept to clusters that have been restored or have lost their directory. P70 would still be broken there, and every replica would have to know its cluster's past in order to stay safe. That was not built.
A client gets an `after` that is ahead of the board only by inventing it, and every client must already be able to take a snapshot.

## Test

`WatchTest.aWatchThatIsAheadOfTheBoardStartsWithTheEditAfterItsSeq` is expected to fail. `aWatcherFromBeyondTheBoardGetsASnapshotOnceTheBoardHasComeSoFar` demands the opposite for the same request, and passes.

## Cost

Such a watcher is sent one state that it did not ask for.

## What is left

The whole of it. A watch also starts with a snapshot, whatever history holds, in two other cases:

- Its `after` is from before [a jump of `seq`](seq-reused-after-a-loss.md).
- The replica that serves it lacks the edits, although another has them. Each keeps what its own disk allows. This case has no test.
