# `restore` told running clients that their boards did not exist

## How it showed

Watchers of the old cluster got `no_such_board` during a restore, and ended for good.

Found by the review of `c04ea8f6`.

## Cause

`restore` founded an ordinary empty cluster, and entered the boards seconds later. Meanwhile the directory rightly said that it had no such board.

## Fix

`restore` founds the cluster with a flag in the directory's header, and clears it once every board is open. While it is set, a request for an unknown board is refused instead of being 404.
So is the creation of a board, which could take a name from the backup, and a command that names an unknown board.
If `init` has founded the cluster, `restore` sets the flag as its first step (`SetRestoring`), unless the cluster has boards. Before that step it is an ordinary empty cluster, whose 404s are true.

## Test

`WhichClusterTest.noBoardIsSaidToBeMissingOrIsMadeUntilARestoreHasEnded`, `noBoardIsSaidToBeMissingDuringARestoreThatFollowsInit`,
`aRestoreThatFollowsInitHoldsOffBackupsCreationsAndCommandsUntilItEnds` and `aRestoreThatIsAimedAtAClusterWithBoardsDoesNotHinderIt`.

## Cost

An optional field in the directory, and two more kinds of edit. After a restore has stopped, no board can be made until it has been run again to its end, or the servers have been wiped.

## The attempt to break it

On real servers, a restore gave up waiting, all servers were killed, two more attempts were killed, and it was then run to its end twice. It also ran after `init`. Each time boards could be made afterwards.
A [backup during the restore](backup-during-a-restore.md) succeeded with no boards; that is fixed.

A restore was then aimed at a directory that had lost edits and was still waiting for the servers of its boards. It set the flag, and once those boards were back, no board could ever be made again.
It now waits until the directory is complete (`DirectoryLossTest.aRestoreThatWasTriedWhileBoardsWereAwaitedDoesNotHinderTheCluster`).
