# The upgrade to disk format 9 erased the history of `json` boards with arrays

## How it showed

All servers were stopped, and started with the new code. The history of a `json` board with an array was then `gone` on every replica. The states were unharmed. No release had this bug.

Found by a tester of the operator's tools, on real servers. It came with the [new hash of arrays](bug-json-array-collisions.md).

## Cause

A replay rebuilds the last batch of the history, and erases the history if the batch on the disk differs, since its writer may have diverged. The replay computed the present hashes, and the batch had the former ones.

## Fix

A batch in the log now begins with a mark. One without it was written by an older build, and is not compared.

## Test

`HistoryTest.batchesOfFormat8AreKeptAlthoughAReplayComputesOtherHashes`.

## Cost

Up to ten bytes for each 16 edits. If a replica had diverged unnoticed just before the upgrade, its history keeps the wrong hashes.

## What is left

Edits that no full batch holds at the upgrade, which are at most 15 on a replica that is not behind, get the present hash if they are replayed, and keep the former one if a checkpoint holds them.
Servers may therefore differ in the hashes that their histories show for those edits. `Format6Test.theHistoryOfAReplayedEditHasTheFormerHash` is expected to fail.
A replay could compute the former hash for a single-board edit, which names its format. The steps of a multi-board edit do not, so that would mend only a part. It has not been tried.
