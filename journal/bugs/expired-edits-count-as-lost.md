# After a long absence, expired edits were reported as lost

## How it showed

A member returned with old edits, while the next ones had expired on the others. After two new disks, `status` listed those as lost.

Found by an independent test of rosters and stand-ins, on real servers, in `8cc89249`.

## Cause

The member kept its old edits, and marked the stretch after them as lost. Only its memory said that the stretch had expired, and it did not tell copiers.

## Fix

When a peer says that a stretch has expired, everything before it has too, and the replica lets all of that go. The field in memory is gone.

## Cost

None was found.

## Test

`HistoryRoomTest.editsThatExpiredWhileAMemberWasAwayAreNoLoss`.
