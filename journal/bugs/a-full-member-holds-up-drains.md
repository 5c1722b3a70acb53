# A member with a full history held up the drain of any other

## How it showed

One member's disk filled, and it left new edits to the others. Those filled too. The operator added servers, as the refusal advises, and drained another member. That drain never ended, so the board went on refusing edits.

Found by an independent test of [the rule that nothing is cut](../decisions/room-for-history.md), on real servers. No release had it.

## Cause

A live leaver waits for every member that lacks history, unless that one has no room to finish. Only a full log counted as no room.

## Fix

A full history counts too. A majority of the next roster must still have the whole history.

## Cost

None was found.

## Test

`HistoryRoomTest.aFullMemberDoesNotHoldUpTheDrainOfAnother`.
