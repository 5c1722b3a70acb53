# One name meant two boards after a loss of the directory

## How it showed

The directory's survivor had never heard of the board north, whose servers were cut off. After `accept-loss`, north was 404 and could be made again, and both boards confirmed the same berth and window.

## Cause

The recovery ended after 5 s, whichever servers had yet to offer their boards.

## Fix

The directory's sequencer asks every server on record whether it has offered all that it has (`DirectoryRecovery`). After 5 s, moves and repairs resume, and the directory records who is missing (`AwaitServers`).
Until those have answered or have been removed, it makes no board, denies none, and lists none for a backup. Each refusal names them. Only the directory's own lost members are excused.

## Test

`DirectoryLossTest.aBoardThatNoMirrorRemembersKeepsItsNameUntilItsServersReturn`.

## Cost

After a loss of the directory, a server that is gone for good must be removed before boards can be made or backed up. There is one new change of the directory, and a new field in a survey.

## What is left

The directory cannot wait for a server that it has never heard of. If all servers of a forgotten board are forgotten too, or are removed, its name can be taken. The board then returns as `recovered-N.NAME`.
`DirectoryLossTest.aBoardOnServersThatTheSurvivorNeverHeardOfIsNotDenied` shows that, and is expected to fail.

## The attempt to break it

The operator's commands still said that the board did not exist while its servers were awaited, so a `delete` seemed done. They are now refused too, and the test above sends them.
An older log replays as before: without `AwaitServers`, a creation is rejected exactly when it was.
