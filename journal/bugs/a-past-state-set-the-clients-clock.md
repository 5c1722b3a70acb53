# A read of the past made a Java session's edits expire

## How it showed

After one `readAt` of a state that was over five minutes old, about 750 of 1,000 edits failed as `expired`.

Found by an independent test of the clients.

## Cause

A link took the `time` of any answer for the server's clock, and a past state has that of its edit.

## Fix

A link takes no time from an answer about a board.

## Test

`OtherRequestsTest.thePastDoesNotSetTheSessionsClock`.
