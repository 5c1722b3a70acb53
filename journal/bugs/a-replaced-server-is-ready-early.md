# A server that returned empty after it was replaced was ready too early

## How it showed

It held no board any more, so it was ready at once. An operator went on to the next disk while the replacements still copied the history.

Found by reading the code, after the earlier fixes of the all-clears.

## Cause

Nobody records which boards a server has held.

## Fix

A server with a new disk that finds itself recorded as down, drained or removed asks for the fleet's status until no history is being copied, as one with fewer lanes does.

## Cost

It also waits for the copies of unrelated boards. The directory no longer shows the replacement once the server has rejoined, so any server that restarts before its new disk is filled asks too.

## Test

`AllClearTest.aServerThatReturnsEmptyAfterItWasReplacedWaitsForItsReplacement`, and the test after it. That second one at first used a pinned board, which is never repaired, and so showed nothing. It now asserts that a repair is under way.
