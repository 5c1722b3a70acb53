# The upgrade to disk format 9 erased the history of `json` boards with arrays

## How it showed

All servers were stopped, and started with the new code. The history of a `json` board with an array was then `gone` on every replica. The states were unharmed. No release had this bug.

Found by a tester of the operator's tools, on real servers. It came with the [new hash of arrays](json-array-collisions.md).

## Cause

A replay rebuilds the last batch of the history, and erases the history if the batch on the disk differs, since its writer may have diverged. The replay computed the present hashes, and the batch had the former ones.

## Fix

A batch in the log now begins with a mark. One without it was written by an older build, and is not compared.

Edits that no full batch held at the upgrade still got the present hash if they were replayed, and kept the former one if a checkpoint held them, so servers differed. An edit now gets the hash of the format in which the message that applies it was logged (`BoardContent.hashAsLogged`).
Every commit and release now carries timestamps, which name the format. The former hash is not computed for records that a replay discards.

## Test

`HistoryTest.batchesOfFormat8AreKeptAlthoughAReplayComputesOtherHashes`, `Format8HistoryTest`, and `Format6Test.theHistoryOfAReplayedEditHasTheFormerHash`.

## Cost

Up to ten bytes for each 16 edits. If a replica had diverged unnoticed just before the upgrade, its history keeps the wrong hashes.
The former hash takes time in proportion to the state. It is computed for up to 31 edits at a replay, and for each edit from before the upgrade that a replica has yet to fetch. A commit is about 15 bytes longer.

## The attempt to break it

Seven boards kept their history through an upgrade from `c04ea8f6` after `kill -9`, with moves, a lagging replica, four restarts and a wipe.

After the second part of the fix, folders of both older builds, killed amid moves with one replica behind, replayed to the same states, with one history on all servers.
