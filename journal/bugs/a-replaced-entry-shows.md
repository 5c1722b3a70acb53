# A replaced history entry showed while its successor was unreadable

## How it showed

A replica that had been rebuilt showed its former, wrong entry when the index of a newer file could not be read.

Found by reading the archive's code, after its earlier fixes.

## Cause

Only the newer file itself said that it replaced the entry.

## Fix

A stream stores the ordinals that its owner has rewound or declared missing. Beneath an unreadable file, those count as unreadable too, and are copied from the peers.

That does not cover a successor that fails its checksum, or entries that a replay after a crash replaced without knowing that the replica had diverged.

## Cost

A stream's state has up to 16 more ranges, from format 12 on.

## Test

`UnreadablePacksTest.aReplacedEntryDoesNotShowWhileItsSuccessorCannotBeRead`.
