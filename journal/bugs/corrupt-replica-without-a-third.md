# A corrupt replica was never rebuilt while one member was down

## How it showed

With one of three members down, a follower found that its state did not match its own hash. It stayed `diverged`, and kept every later entry in memory: 50 MB after 12,000 edits.

Found by the review of `c04ea8f6`.

## Cause

A diverged replica neither delivers nor votes, so nobody could confirm the sequencer's state, and the sequencer had no snapshot to give. A diverged replica also never spilled its entries.

## Fix

After 5 s without a snapshot, the replica computes its state again from its own checkpoint and log (`LocalReplay`), and serves once a majority agrees with the result.
It spills its entries when the server's memory is overdrawn.

## Test

`CorruptReplicaAloneWithItsSequencerTest`.

## Cost

The replay blocks its server for as long as that replica's recovery would, and the replica loses the history before its checkpoint. An application's `snapshot` is
now called once when its replica opens, since a log without a checkpoint is replayed from that state.

## The attempt to break it

See [the other use of the replay](two-members-that-differ.md#the-attempt-to-break-it). Nothing broke.
