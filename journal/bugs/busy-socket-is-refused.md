# Requests were refused for a wait that they never had

## How it showed

A WebSocket client wrote as fast as the server read. After two seconds every read with `timeoutMs` 2000 on that connection was refused as `overloaded`, for as long as the client went on, although each was answered within 50 ms.
And after a pause of 5.5 s, 20 to 41 watches were refused that had been sent after the pause, on connections that the server had only just greeted.

Found by a reviewer who tried to break [an earlier fix](timeout-starts-late.md#the-attempt-to-break-it).

## Cause

The [estimate of a request's wait in its socket](timeout-starts-late.md) began when the socket was last empty, so it grew without bound on a socket that never was.
It also charged a pause to all that was read in the next 50 ms.

## Fix

A socket holds at most 8 MiB, so a request arrived after the server had read all but that much of what came before it. It also arrived after the last read that emptied its own socket (`ArrivalClock`).

## Test

`ArrivalClockTest.aSocketThatIsNeverEmptyIsChargedOnlyForWhatItCanHold` and `aRequestThatFollowsAnAnswerIsNotChargedForAStallBeforeThat`.

## Cost

One more reading of the clock for each read of a socket. Where the receive buffers have been raised beyond 8 MiB, a wait can be underestimated.
