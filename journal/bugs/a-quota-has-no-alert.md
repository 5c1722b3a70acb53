# A history that had reached a quota showed as nearly empty

## How it showed

On a volume with much data of other users, edits were refused at the quota while `tessera_archive_full_percent` stayed near 0.

Found by reading the archive's code, after its earlier fixes.

## Cause

The figure came from the volume's size.

## Fix

It is 100 while a quota refuses writes, so `TesseraHistoryNearlyFull` fires, and the log names the remedies.

That is no warning in advance, and edits stay refused until the operator acts or history expires. Two further fixes were weighed, and not built. A cut by the server's own size would let another program of the same user erase the history. A ballast file that is freed at the quota takes room on every disk, and the log would use what it frees.

## Cost

None was found.

## Test

`ArchiveRoomTest.aQuotaOnAVolumeOfOtherUsersRaisesTheAlert`. The test after it shows what is left, and is expected to fail.
