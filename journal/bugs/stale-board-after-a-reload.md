# After a reload, a board could be live without the planner's own edits

## How it showed

A page was reloaded while its server was cut off. It showed that server's old copy as `live`, without edits that the planner had seen confirmed, until the server reported `stalled`.

Found by a tester of the clients, by reading the code, and shown in the client's simulated tests.

## Cause

The first read asked for at least the highest `seq` that the client had seen, which for a new client is 0.

## Fix

The first read is a default one, which only the majority answers. If none does, the board becomes `stalled` and shows any replica's copy, and it is read from the majority before it becomes `live`.
A board that is in doubt refuses default reads, and is loaded [up to the end of its history](live-too-early-after-a-reload.md).

## Test

`web/client/test/outages.test.ts`, "after a reload".

## Cost

Opening a board takes a round among its replicas. On a minority side, or while the board is in doubt, the copy appears some seconds later than it did.

## The attempt to break it

After the later fixes, no old copy was ever live on real servers. With a round trip of 50 ms and 25 edits a second, a board that is in doubt opens as `stalled`, and so read-only. At 10 edits a second it opens live.
