# A directory that has lost every keeper cannot be rescued (open)

## How it showed

In a fleet of over 64 servers, the directory's members and all 64 keepers lose their disks. At most a member is left that died while the cluster was being founded, and so has no copy.
The other servers' boards go on, and lose nothing. But `accept-loss`, every other command and `backup` are refused for good.

## Cause

Commands run only on a whole copy of the directory, and the directory is [rebuilt](../docs/fleet.md#when-the-directory-has-lost-edits) only from one. The other servers have excerpts.

## Fix

None, and none was built. If any keeper is left, as in every smaller fleet, the directory is rebuilt from its mirror.

An excerpt names only its server's neighbours, and no deleted board. A directory that was rebuilt from one would not know whom to wait for, and would deny the boards of every other cell and give their names away. That is worse than a refusal.

## Test

`UninformedSurvivorTest.theDirectoryIsRebuiltThoughEveryKeeperIsLost` is expected to fail. The other test there shows the rescue with a keeper.

## Cost

None.
