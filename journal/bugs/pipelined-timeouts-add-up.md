What this entry leaves open is now [a stated assumption](../decisions/assumptions.md), and a passing test has replaced its expected failure.

# The timeouts of pipelined HTTP requests added up

## How it showed

A request that had waited 100 s for the answer before it on its connection was still given its whole timeout (P50).

Who found it was not recorded.

## Cause

A connection serves one request at a time, and a timeout began when its request was served.

## Fix

A request keeps [the time of its arrival](timeout-starts-late.md) while it waits, and one that has no time left is refused.

## Test

`PipelinedTimeoutTest.theWaitCountsTowardsItsTimeout`.

## Cost

The end of a long pipeline of slow requests is now refused, where it used to be served late.

## A short timeout behind a long one

HTTP/1.1 allows no answer to overtake another. A request behind one with a longer timeout can therefore be answered in time only by failing that one early.
So when a waiting request runs out of time, the one being served is `refused`, or `unknown` if it may change something, and those between are refused unserved (`PipelineTimeouts`).
The cost is that an edit which might yet have been confirmed has to be sent again. `PipelinedTimeoutTest.itIsAnsweredWithinItsTimeout` shows it.

## What is left

While requests wait, the connection is not read, which bounds its memory. The wait of later ones in the socket is not counted: the server cannot tell them from those that have only just been sent.
A WebSocket has neither limit.
