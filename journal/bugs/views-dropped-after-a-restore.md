# Both clients dropped `view` events after a restore

## How it showed

A watch that outlived a restore reported no view until the new cluster's numbers had passed the old one's. The TypeScript client went on showing the old view and its members.

Found by a tester of the clients, by reading, and confirmed by a test.

## Cause

The clients drop a view that is not newer than the last, since a new server may repeat one. A restore numbers the views anew.

## Fix

A snapshot at a later `seq` may lower the client's view. Within one cluster it never does, because a replica that has applied a later edit has installed every view before it.

## Test

`WatchesTest.viewsAreToldAgainAfterARestoreHasNumberedThemAnew`, and `client.test.ts`.

## Cost

None.

## The attempt to break it

A tester read the change, and found no fault in it. It was not tried on real servers.
