# Wrong clocks expired a history that was a minute old

## How it showed

Servers that started with clocks a month ahead erased all history. One clock a month behind, while another server was down, dated new edits so that the next survey erased them.

Found by an independent test of the history, on real servers.

## Cause

An edit's age was the difference of two readings of wall clocks. The limit on how fast a server followed a leap began anew at each start.

## Fix

Each lane stores how long it has run by the monotonic clock (`RunningTime`). Each stream stores a few marks that say by which running time an edit existed (`Ages`). An edit expires only if both these and the wall clocks say so.

## Cost

Edits stay longer by a server's downtime. After the upgrade, and on a new replica, the count begins anew, so history can take up to twice its usual room for a while, within the share. A server that never runs for an hour expires nothing.

## Test

`LastingHistoryTest.aRestartUnderClocksThatAreAheadExpiresNothing`, `editsThatSlowClocksHaveDatedAreKeptAsLongAsOthers` and `theDaysAddUpOverRestarts`.
