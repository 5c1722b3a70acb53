# Under a faked clock, the log's first segment was never created

## How it showed

A server that ran under libfaketime, as in the tests of wrong clocks, never got its first segment.

Who found it was not recorded.

## Cause

The periodic check of the data folder's identity shared the thread that creates segments. That thread therefore waited with a timeout, and under libfaketime such a wait never ended.

## Fix

The check has a thread of its own, so no work of the log depends on a timed wait (`FileDisk`).

## Test

`FileDiskTest.segmentsAreCreatedByAThreadThatMakesNoTimedWait`.

## Cost

One more thread.
