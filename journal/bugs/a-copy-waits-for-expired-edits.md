# A dead member was never replaced once old history had gone

## How it showed

A board had dropped its oldest edits, and one member died. After a resize or a drain the newcomers copied for ever, were not ready after a restart, and kept the dead member on the roster.

Found by an independent test of the fleet's upkeep, on real servers, before any release had it.

## Cause

A newcomer asks for every edit from the first on, and waited for the silent member although the others had discarded those edits.

## Fix

It stops waiting for edits if more members have discarded them than are silent. A later independent test showed that such edits were reported as lost by a server that still had older ones, which they no longer are.

## Cost

A silent member with a larger disk may have such edits, and they are not copied from it. With one member that has discarded them and one that is dead, the copy still waits for `server remove`.

## Test

`HistoryHandoverTest.aCopyDoesNotWaitForADeadMemberOverEditsThatTheOthersHaveCut`.
