# Checkpoints under way held copies of their states without limit

## How it showed

By reading: when the log went round, every large board in the oldest segment copied its state at once, and kept the copy until its last piece was written.

Found by [the independent review of the data path](../runs/independent-reviews.md#a-review-of-the-data-path-the-log-the-links-routing-and-the-event-loop).

## Cause

Nothing counted those copies, nor the drafts that wait for a comparison of hashes.

## Fix

`CheckpointBudget` counts them for the whole server, as `tessera_group_checkpoint_bytes`. Above 10 MiB, a large board waits for its turn.
At first only the size of its last checkpoint counted, so boards that became large together were all held at once. The scenario showed that on two seeds of 40.
The simulator's replicas now also pass `openSnapshot` on, so random runs read a streamed snapshot over many turns.

## Test

`LargeCheckpointTest.manyLargeBoardsAreNotCopiedAtOnce` and `boardsThatBecomeLargeTogetherAreNotCopiedAtOnce`.

## Cost

A large board's checkpoint may come later, which lengthens its replay at a restart. The limit can be passed by one board. A board that has only just become large may be copied once in vain.
