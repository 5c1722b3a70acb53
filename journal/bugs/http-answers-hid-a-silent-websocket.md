# A Java watch froze while its session got HTTP answers

## How it showed

An independent test of the clients paused the server of a session's WebSocket behind a load balancer, while its HTTP requests reached another. The watch got no event for 40 s, not even `Stalled`.

## Cause

`ServerLink` took an HTTP answer for a sign of its WebSocket's life.

## Fix

HTTP answers have a callback of their own, which touches neither the failure detector nor the clock.

## Test

`WatchesTest.answersOverHttpDoNotHideThatAWatchHasFallenSilent`.
