# The Java client's `readAtLeast` could be older than history that it had read

## How it showed

A session that had paged through the history up to `seq` 42 could then be shown the board at `seq` 3 by a lagging replica (P127).

Found by a tester of the clients, by reading, and confirmed by a test.

## Cause

Edits, reads and watches raised the highest `seq` that the session had seen, and `history` did not.

## Fix

`history` raises it too.

## Test

`EditQueueTest.aStaleReadStillShowsWhatTheSessionHasReadInTheHistory`.

## Cost

None.

## The attempt to break it

A tester read the change, and found no fault in it. It was not tried on real servers.
