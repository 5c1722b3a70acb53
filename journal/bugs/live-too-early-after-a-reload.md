# After a reload, a board was still briefly live without the planner's edits

## How it showed

A page was reloaded through a server that was cut off. When the cut healed, the board was `live` with its old copy for up to 250 ms. A board that was in doubt was `live` with an old copy at once, for up to 70 ms.

Found by a tester who tried to break the fix for [a stale board after a reload](stale-board-after-a-reload.md), on real servers.

## Cause

The client took two things for the majority's word that are not. A server sends `live` before the edits that the watch has missed, and a replica refuses a read as `in_doubt` without asking anyone.

## Fix

Until the client has read a current state, it ignores `live`, and only its own probe ends a stall. If the board is in doubt, the client reads the history up to an empty page, which is
given only after a read barrier, and loads a state that reaches that far.

## Test

`web/client/test/outages.test.ts`, the last two cases of "after a reload".

## Cost

A board that was opened during a cut becomes `live` at the next probe, and not at once. Opening a board that is in doubt takes at least one more request. If such a board is edited so
fast that no page is empty, it shows as `stalled` until one is, or until the doubt ends.
