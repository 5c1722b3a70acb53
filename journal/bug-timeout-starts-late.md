# A request's timeout started only when the gateway read it

## How it showed

On a machine that was short of processor time, and in a surge, answers came up to 0.6 s after their timeouts, which breaks P50 and the torture's ANSWER_TIME. No answer was wrong.

## Cause

A request waits in its socket while the gateway's thread waits for the processor, or reads the requests before it. That time was not counted
([measurements](admission.md#not-solved-late-answers-from-a-starved-server)).

## Fix

Each event loop estimates how long the request that it reads may have waited (`ArrivalClock`), and that time is taken off its timeout. A tick every 25 ms shows when the loop last polled its sockets,
and a connection counts as backlogged until a pass of the loop has emptied it. A request with no time left is refused at once, which also drains the backlog.

A server that gets no processor time at all until after a request's timeout cannot answer in time. P50 assumes that it runs.
The wait of a pipelined HTTP request for the answers before it is not counted, nor that of a new connection for the thread that accepts it.

## Test

`StuckServiceTest.theTimeThatARequestWaitsForTheGatewaysThreadCountsTowardsItsTimeout`, and `ArrivalClockTest`.

## Cost

Each gateway thread wakes 40 times a second. The estimate is a bound, so a request that arrives within 50 ms of the end of a pause is charged the whole pause, and may be refused.
