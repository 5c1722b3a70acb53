# A full copy-on-write disk stopped its server

## How it showed

Another program filled three btrfs disks. All servers stopped, and stopped again after a restart.

Found by an independent test of the storage.

## Cause

The log reserves room by writing zeros, which reserves none where overwriting needs new blocks. Any failed write counted as a broken disk.

## Fix

A write that lacks room is repeated, with all its bytes, until it succeeds (`RoomWait`). The server reports a full disk meanwhile. That alone leaves it without a reserve for view changes,
so on btrfs the server also turns copying off for its new files (`CopyOnWrite`).

## Test

`FullDiskTest`, on btrfs with and without a snapshot. It needs root and `mkfs.btrfs`. ZFS was not tested.

## Cost

btrfs keeps no checksums of those files; Tessera has its own. On ZFS, or behind a snapshot, a board whose majority has full disks cannot change its view.
