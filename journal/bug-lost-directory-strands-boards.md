# A lost directory stranded boards that had lost nothing

## How it showed

All three disks of the directory were lost. The other boards went on working, but `accept-loss` said that the directory had no copy left, and `backup` failed. The only way out was the last backup.

## Cause

`accept-loss` counted only replicas as copies, although every keeper holds a whole mirror of the directory.

## Fix

If the operator names `.directory` and all of its servers, the keeper that takes the command logs its mirror as the checkpoint of a new replica (`ReplicaManager.rebuild`), and goes on as a sole survivor.
A new era begins as after any loss, so the other servers offer whatever that mirror lacked. The recovery's roll call tells them where the directory now is.

## Test

`DirectoryLossTest.aDirectoryWithNoReplicaLeftIsRebuiltFromAMirror`.

## Cost

A survey may carry the directory's roster (wire 5). The directory's remembered outcomes are not in a mirror, but each of its changes is harmless if it is repeated.
