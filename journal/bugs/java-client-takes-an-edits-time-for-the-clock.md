# A resumed watch set the Java client's clock back

## How it showed

A session watched edits that were an hour old, and copied them to another board. Of its 1,000 new edits, 810 failed as `expired`.

Found by an independent test of the clients, on real servers.

## Cause

A link took the `time` of any message for the server's clock, and an `edit` event has its edit's.

## Fix

Only an answer's time counts, as in the TypeScript client.

## Cost

None.

## Test

`EditQueueTest.theTimeOfAWatchedEditIsNotTakenForTheServersClock`.
