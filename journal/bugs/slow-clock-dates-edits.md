# One slow clock dated edits too early

## How it showed

In an independent recorded run with one clock 200 s behind, 1,745 edits were dated up to half a minute before they were sent.

## Cause

An edit had the time that a majority of the roster had reached. While a member was down, that majority included the slow clock, so the board's time stood still.

## Fix

The time is the median of the roster's clocks, and a failed member's clock counts as last heard. Expiry still uses only live clocks.

## Test

`EditTimesTest.oneWrongClockMovesNoTimeWhileAnotherMemberIsDown`.

## Cost

Each edit reads the roster's clocks twice. A server that has never heard the third clock of three still takes the earlier of the other two.
If a member stops while its clock is fast, and another's clock then runs fast too, edits are dated ahead. Both cases are [now decided by other servers' clocks](few-clocks-misdate-edits.md), where there are any.
