# A quota missed a board whose last server had restarted

## How it showed

A board of 175 KB lost two of its three servers, and the third restarted. A quota of 50 KB was then set, and admitted a new board and a booking.

Found by an independent test of [the fix for silent boards](quotas-count-wrongly.md).

## Cause

Only a stalled replica told its size. One that restarts without a majority keeps catching up, and so never counts as stalled.

## Fix

A replica that has a state and is catching up tells its size too, while it waits for at least half of its servers. The size is that of what it has delivered, so it can lack the last edits in its log.

## Test

`QuotaTest.soDoesOneThatIsSetAfterItsLastServerHasRestarted`.
