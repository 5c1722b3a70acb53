# Two different JSON arrays could be made to have one hash

What was left here is settled by [the SHA-256 of a state](../decisions/sha256-of-a-state.md).

## How it showed

Two arrays of 4,096 zeros and ones with the same 128-bit hash were found in milliseconds, although the API says that different states have different hashes. No
collision by chance is known, and no harm to data: the hash only detects faulty copies, and a patch's `test` compares the values themselves.

Found by the review of `c04ea8f6`.

## Cause

An array's hash was a pair of polynomials with the same public base and the same 61-bit prime, so a difference that cancelled in one half cancelled in the other.
With any base and prime of this size, a collision is a linear problem.

## Fix

An array's hash is now a product of two-by-two matrices modulo 2^127 − 1, each derived from an element's hash by SHA-256 (`Matrices`, and `digest.ts` in the TypeScript client). It still combines in a balanced tree.
The best search that we know of for two sequences of element hashes with one product takes about 2^63 steps. The former hash is computed only to check checkpoints, backups and logged restores from before disk format 9 (`FormerHash`).

## Test

`JsonAppTest.arraysThatAreMadeToCollideHaveDifferentHashes` and `theHashOfDiskFormat8IsStillKnown`, `EntryTreeTest.matricesAreMultipliedExactly`, and `BackupFileTest.aBackupAndACheckpointOfDiskFormat8HaveTheFormerHashOfAnArray`.
Both languages are checked against the vectors in docs/hashes.md, which a third implementation computed.

## Cost

Every document with an array has a new hash, so a client that computes it must be upgraded with the servers. Edits from before the upgrade keep their former hash in the history, and a TypeScript client that resumes across them fetches a snapshot.
Each step of an edit in an array's tree takes a SHA-256 and 16 multiplications of 127 bits.

## What is left

The hashes of an object and of a berth plan are sums of their parts' hashes, and the same search cancels those: `JsonAppTest.objectsThatAreMadeToCollideHaveDifferentHashes` finds two such objects in a second or two, and is expected to fail.
XXH3, which hashes the parts and the strings, does not claim to resist a forger either. A fix is possible: SHA-256 for the parts, and a product or a Merkle tree over them in order.
It was not made, because it would change the published hash of every board. Clients and outside checkers compute that hash, and would take every read for a faulty copy.

No data depends on it. Replicas apply the same edits, so a forger cannot make their states differ, and what their comparison must catch is accidents.

## The attempt to break it

The dearest edits that were found, 256 KiB of moves in nested arrays of 250,000 elements in all, take 0.5 s, where they took 0.1 s. Restoring such a document takes 0.15 s, and it takes less heap than is counted for it.
On real servers, boards with arrays went through an upgrade from disk format 8 with one member behind, a wiped server, resumed watches, the restore of an old backup, and the replay of a restore that the old version had logged. Nothing broke. `RestoreUploadTest` now covers that replay.
