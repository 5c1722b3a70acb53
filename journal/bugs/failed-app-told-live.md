# The watcher of a failed application was told `live`

## How it showed

While an application could not write its state, a new watcher was told `stalled` and `live` in turn, twice a second, and got no snapshot.

Found by the review of `c04ea8f6`.

## Cause

A stalled subscription looks for another feed, and reported `live` whenever a working replica opened one.

## Fix

A stall that a working replica reports is the application's, and only a snapshot or an edit ends it (`WatchSubscriptions`).

## Test

`UsersAppsTest`, which now waits for 1.5 s between the stall and the repair, and then still demands `snapshot` before `live`.

## Cost

None.

## The attempt to break it

The change was reviewed by reading only. A watch that begins while the board has no majority seems to get one `live` when the majority returns, before it is
stalled again for the application. That was not reproduced.
