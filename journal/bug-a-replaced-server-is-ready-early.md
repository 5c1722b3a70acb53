# A server that returned empty after it was replaced was ready too early

## How it showed

It held no board any more, so it was ready at once. An operator went on to the next disk while the replacements still copied the history.

Found by reading the code, after the earlier fixes of the all-clears.

## Cause

Nobody records which boards a server has held.

## Fix

A server with a new disk that finds itself recorded as down, drained or removed asks for the fleet's status until no history is being copied, as one with fewer lanes does.

## Cost

It also waits for the copies of unrelated boards. A restart in that wait ends it, unless the server is drained or removed.

## Test

`AllClearTest.aServerThatReturnsEmptyAfterItWasReplacedWaitsForItsReplacement`, and the test after it.
