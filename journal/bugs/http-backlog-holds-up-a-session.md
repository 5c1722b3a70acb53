# A backlog of refused requests held up a Java session

## How it showed

An independent test of the bound on HTTP requests created 3,000 boards while the directory had no majority. The session's patience of 5 s ended after 27 s, and the history of a healthy board waited for 25 s behind them.

## Cause

All requests waited for a slot in one queue, and each made an attempt however long it had waited.

## Fix

Each board has a queue, creations share one, and the queues take turns. When a request is refused for the last time, those behind it whose patience has ended fail with it.

## Test

`RetryPolicyTest.aHistoryDoesNotWaitBehindABacklogOfCreations` and `aBacklogOfRefusedCreationsEndsWithItsPatience`.

## Cost

A request that has waited for its whole patience can fail unsent, with another request's reason. Requests for thousands of different boards that are all down still make one attempt each.
