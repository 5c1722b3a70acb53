# A restart lost the servers that `accept-loss` was told to wait for

## How it showed

The directory's survivor had never heard of three servers, so the operator named them in `--lost`. The server that took the command answered it, and restarted a moment later. The recovery then ended without those servers, and their board was 404.

Found by a developer who tested the known limits of [the fix that added those names](one-name-means-two-boards.md), in the simulator.

## Cause

The names were only in that server's memory until the forced directory had formed a view and recorded them. The command cannot be repeated once the directory works.

## Fix

The server syncs the names before it orders the loss, and erases them once the directory has them (`NamedStrangers`). The recovery waits for that server like any other, so it ends only after they are recorded, unless the operator removes or wipes that server first.

## Test

`DirectoryLossTest.serversThatTheOperatorNamedAreAwaitedThoughTheServerThatWasToldStopsAtOnce`.

## Cost

One sync in such a command, and a new ledger of the server (disk format 9).
