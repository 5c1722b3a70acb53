# A request's timeout started only when the gateway read it

## How it showed

On a machine that was short of processor time, and in a surge, answers came up to 0.6 s after their timeouts, which breaks P50 and the torture's ANSWER_TIME. No answer was wrong.

Found by runs of the torture, before `c04ea8f6`.

## Cause

A request waits in its socket while the gateway's thread waits for the processor, or reads the requests before it. That time was not counted
([measurements](../decisions/admission.md#not-solved-late-answers-from-a-starved-server)).

## Fix

Each event loop estimates how long the request that it reads may have waited (`ArrivalClock`), and that time is taken off its timeout. A tick every 25 ms shows when the loop last polled its sockets,
and a connection counts as backlogged until a pass of the loop has emptied it. A request with no time left is refused at once, which also drains the backlog.

A server that gets no processor time at all until after a request's timeout cannot answer in time. P50 assumes that it runs.
The wait of a new connection for the thread that accepts it is not counted, and that of a pipelined HTTP request [only in part](pipelined-timeouts-add-up.md).

## Test

`StuckServiceTest.theTimeThatARequestWaitsForTheGatewaysThreadCountsTowardsItsTimeout`, and `ArrivalClockTest`.

## Cost

Each gateway thread wakes 40 times a second. The estimate is a bound, so a connection's first request in the 50 ms after a pause is charged the whole pause, and may be refused.

## The attempt to break it

On real servers, 5,000 edits, watches or reads in one write were all served, and so was an edit of 200 KB that took 6 s to arrive, with a timeout of 1 s. Pauses of up to 3 s refused no watch.
A connection that was never empty, and a longer pause, [caused false refusals](busy-socket-is-refused.md). `hello` and `ping` have no deadline. TLS was not tried, but its bytes are counted before they are decrypted.

`HostileClientsTest.fifteenThousandIdleWatchersAreAllKept` had timed out once on a very busy machine, and left no log. It waited for ever on a watch that was refused, and a pause of 5.5 s was the only fault tried that refused one.
It now sends a watch again after that one kind of refusal, if 5 s have really passed, and says what it heard if it times out.

A JVM's first request is now charged the loading of classes: 0.1 s, or 0.7 s on a quarter of a busy core. With six JVMs on one such core, the first test of `StuckServiceTest`, whose timeout is 1 s, failed in each, and the 102 later ones passed.
That class now sends one request before each test.
