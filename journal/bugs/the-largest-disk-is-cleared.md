# A server was cleared for wiping while it alone had the oldest edits

## How it showed

Two members had cut a board's oldest edits. The third was down while it was drained, removed or replaced. It returned, was told that nobody lacked anything, and erased them.

Found by an independent test of the losses that this journal admitted, on real servers, in `8cc89249`.

## Cause

The newcomer gave up edits that more members had cut than were silent, and then no longer wanted them. Members that had cut the edits also counted as the majority that lets a former member erase them.

## Fix

A stream records what it has cut, and tells a copier that such edits are missing. They stay wanted, and no silent member is passed over unless they have expired. A parked history is erased when a majority has all of it, or when every member has said that it wants none.

## Cost

Beside a dead member, a copy of a history that has been cut, or restored without its beginning, waits until that member is replaced or removed. Cuts from before format 14 are not recorded, so a newcomer still gives those edits up once every member has answered.

## Test

`LastHistories`, and `HistoryHandoverTest.aCopyWaitsForADeadMemberOverEditsThatTheOthersHaveCutUntilItIsRemoved`.
