# A checkpoint with a flipped bit was shown to readers after a restart

## How it showed

In the simulator a bit flipped in a state of over 256 KiB without changing its hash, and the state was written to a checkpoint. After a restart, on a busy board, that replica showed the wrong state to readers until it was sent a peer's hash that it could compare.

Found by a tester, by reading the code.

## Cause

A large state is not hashed anew before it is written. A restore does hash it anew, so the state then matches its own hash, and passes [the check before a read](flipped-bits-behind-the-hash.md).
A peer's snapshot was compared with the hash that it had been confirmed with, but the replica's own checkpoint was not.

## Fix

A replica whose restored state lacks its checkpoint's hash is in doubt (`DivergenceDetector`). It serves nothing until a majority has voted, and is rebuilt if it is outvoted.
It does not count as diverged at once, because an upgrade of Tessera or of an app can change the hash on all members, and none could then mend another.

## Test

`CorruptReplicaReadTest.aCheckpointThatDoesNotMatchItsHashIsNotShownAfterARestart`.

## Cost

None for a checkpoint that matches. One of a disk format before 9 has another kind of hash, and is not compared.

## The attempt to break it

The first version doubted every checkpoint from before disk format 9. If such a board then had no majority for 30 s, its replica was rebuilt from that same checkpoint, which erased its history. A tester showed that on real servers, before a `vouch` and before an `accept-loss`.
Such a checkpoint is no longer doubted, which `OldDiskFormatTest` checks, and a doubt about a checkpoint causes no rebuild from the log (`CorruptReplicaReadTest.aDoubtAboutACheckpointCausesNoReplayWhileNoMajorityCanVote`).
A second version computed the former hash. That built a second state, and may be why servers with a very large board of a user's app ran out of memory at their start.
