# A directory that had lost every keeper could not be rescued

## How it showed

In a fleet of over 64 servers, the directory's members and all 64 keepers lost their disks. At most a member was left that had died while the cluster was being founded, and so had no copy.
The other servers' boards went on, and lost nothing. But `accept-loss`, every other command and `backup` were refused for good.

Who found it was not recorded: it was already a known limit at `c04ea8f6`.

## Cause

Commands ran only on a whole copy of the directory, and the directory was [rebuilt](../../docs/recovery.md#when-the-directory-has-lost-edits) only from one. The other servers have excerpts.

## Fix

An `accept-loss` of the directory that names all of its members and all keepers runs on any server, which widens its excerpt into a directory that may have forgotten anything (`RecoveryRules.widenedFor`).
The usual recovery does the rest. Every server offers its excerpt, which names its neighbours and its successors, and those are awaited and asked in turn.

That chain may miss servers. So the recovery also awaits the name `unlisted-servers`, and denies no board until the operator has seen the fleet complete and has removed that name.

## Test

`UninformedSurvivorTest.theDirectoryIsRebuiltThoughEveryKeeperIsLost`, and `EveryKeeperLostTest`.

## Cost

One more command after such a loss. As with any [entry that no copy remembers](one-name-means-two-boards.md#what-is-left), the names of deleted boards, and of boards that lay only on the lost servers, are free afterwards.

## The attempt to break it

Of 70 real servers, 64 were wiped, one board's servers were down, and the rebuilding server was killed just after the command. That board was never denied, and all boards were whole after the `vouch` that `status` advised.
