# A wiped member waited for a dead one to give history that had expired

## How it showed

With one of three members dead, a wiped member never finished copying a history of which some edits had expired.

Found by reading the code that copies histories.

## Cause

A peer said only that it had discarded those edits. It might have lacked room, so the dead member might still have had them.

## Fix

A stream records how far its entries went for their age, and a peer says so (`Answer.Lacking`). Nobody waits for such edits.

## Test

`HistoryTest.aCopyDoesNotWaitForADeadMemberToGiveEditsThatHaveExpired`, and `ArchiveTest.expiredEntriesGoForGoodAndFreeTheirRoom` for the record.

## Cost

One kind of answer and one number in a stream's state, in format 12. A copy still waits for edits that the live peer has cut for lack of room, since the dead member may be the last to have them.
