# A lost directory stranded boards that had lost nothing

## How it showed

All three disks of the directory were lost. The other boards went on working, but `accept-loss` said that the directory had no copy left, and `backup` failed. The only way out was the last backup.

Found by the review of `c04ea8f6`, as the general form of a known limit.

## Cause

`accept-loss` counted only replicas as copies, although every keeper holds a whole mirror of the directory.

## Fix

If the operator names `.directory` and all of its servers, the keeper that takes the command logs its mirror as the checkpoint of a new replica (`ReplicaManager.rebuild`), and goes on as a sole survivor.
A new era begins as after any loss, so the other servers offer whatever that mirror lacked. The recovery's roll call tells them where the directory now is.

## Test

`DirectoryLossTest.aDirectoryWithNoReplicaLeftIsRebuiltFromAMirror`.

## Cost

A survey may carry the directory's roster (wire 5). The directory's remembered outcomes are not in a mirror, but each of its changes is harmless if it is repeated.

## The attempt to break it

The directory was rebuilt behind a partition while the real one worked and made a board: with one server or four on the rebuilding side, with a short or a long partition, with or without excerpts, and with or without a further `accept-loss` on a working board.
The command is accepted, since cut off and dead look alike. In all 16 simulated runs one directory remained after the heal, both boards could be read through every server, and the edit that was checked was there.
The test above now also demands that the wiped seeds rejoin, which they do.
